"""An HTTP/1.1 caller without TLS, which can send and receive apart. A target is HOST:PORT or the path of an agent's socket."""
import json
import os
import random
import socket
import sys
import time


def key(skew=0.0):
    return "%.6f-%x" % (time.time() + skew, random.getrandbits(48))


class Conn:
    def __init__(self, target, token=None, timeout=70):
        self.token = token
        if target.startswith("/"):
            self.s = socket.socket(socket.AF_UNIX)
            self.s.connect(target)
        else:
            host, port = target.rsplit(":", 1)
            self.s = socket.create_connection((host, int(port)), timeout)
            self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.s.settimeout(timeout)
        self.f = self.s.makefile("rb")

    def request(self, op, body, key=None, ms=None, more=""):
        data = body if isinstance(body, bytes) else json.dumps(body).encode()
        head = "POST /v1/%s HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: %d\r\n" % (
            op,
            len(data),
        )
        if self.token:
            head += "Authorization: Bearer %s\r\n" % self.token
        if key:
            head += "Idempotency-Key: %s\r\n" % key
        if ms:
            head += "Tidepool-Timeout-Ms: %d\r\n" % ms
        return (head + more + "\r\n").encode() + data

    def send(self, *a, **k):
        self.s.sendall(self.request(*a, **k))

    def recv(self):
        """(status, answer). The status is 0 if the connection was closed with no answer."""
        try:
            line = self.f.readline()
            if not line:
                return 0, {"outcome": "closed"}
            status, size = int(line.split()[1]), 0
            while line := self.f.readline().strip():
                if line.lower().startswith(b"content-length:"):
                    size = int(line.split(b":")[1])
            if status == 100:
                return self.recv()
            data = self.f.read(size)
            return status, json.loads(data) if data else {}
        except (OSError, ValueError) as e:
            return 0, {"outcome": "closed", "error": repr(e)}

    def call(self, *a, **k):
        try:
            self.send(*a, **k)
        except OSError as e:
            return 0, {"outcome": "closed", "error": repr(e)}
        return self.recv()

    def close(self):
        self.f.close()
        self.s.close()


def call(target, token, *a, **k):
    try:
        c = Conn(target, token)
    except OSError as e:
        return 0, {"outcome": "closed", "error": repr(e)}
    try:
        return c.call(*a, **k)
    finally:
        c.close()


W, CONTROL = os.environ.get("W", ""), os.environ.get("CONTROL") == "1"


def token(name):
    return open(W + "/" + name).read().strip()


def node(n):
    return "127.0.1.%d:7400" % n


def must(target, tok, *a, **k):
    for _ in range(80):
        got = call(target, tok, *a, **k)
        if got[0] == 200:
            return got
        time.sleep(0.5)
    print("set-up failed", a, got)
    sys.exit(2)
