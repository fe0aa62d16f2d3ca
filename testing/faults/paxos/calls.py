"""Calls to an agent's socket or a node's port, on a connection that stays open; and the rules of link.c."""
import http.client
import json
import os
import random
import socket
import ssl
import time

W = os.environ["W"]


def rules(*lines):
    with open(W + "/rules.new", "w") as f:
        f.write("".join(l + "\n" for l in lines))
    os.rename(W + "/rules.new", W + "/rules")


def new_key():
    return f"{time.time():.6f}-{random.getrandbits(60)}"


class Calls:
    token = None

    def call(self, name, idem=None, timeout_ms=None, **body):
        headers = {"Content-Type": "application/json"}
        if self.token:
            headers["Authorization"] = "Bearer " + self.token
        if idem:
            headers["Idempotency-Key"] = new_key() if idem is True else idem
        if timeout_ms:
            headers["Tidepool-Timeout-Ms"] = str(timeout_ms)
        start = time.monotonic()
        try:
            self.request("POST", f"/v1/{name}", json.dumps(body).encode(), headers)
            answer = json.loads(self.getresponse().read())
        except (OSError, http.client.HTTPException, ValueError):
            self.close()
            answer = {"outcome": "unknown", "reason": "connection"}
        answer["ms"] = round(1000 * (time.monotonic() - start))
        return answer


class Node(Calls, http.client.HTTPSConnection):
    def __init__(self, number, token=None):
        super().__init__(
            f"127.0.1.{number}", 7400, timeout=65, context=ssl.create_default_context(cafile=W + "/cluster.crt")
        )
        self.token = os.environ["TOKEN"] if token is None else token
        assert self.token


class Agent(Calls, http.client.HTTPConnection):
    def __init__(self, server):
        super().__init__("agent")
        self.path = f"{W}/{server}/agent.sock"

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(self.path)
