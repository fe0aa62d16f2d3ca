"""An HTTP caller that speaks TLS to nodes. A target is HOST:PORT or the path of an agent's socket."""
import http.client
import json
import os
import random
import socket
import ssl
import time

import api

key = api.key


class Conn(http.client.HTTPConnection):
    def __init__(self, target, token=None, timeout=70):
        super().__init__("x", timeout=timeout)
        self.target, self.token = target, token

    def connect(self):
        if self.target.startswith("/"):
            s = socket.socket(socket.AF_UNIX)
            s.settimeout(self.timeout)
            s.connect(self.target)
        else:
            host, port = self.target.rsplit(":", 1)
            s = socket.create_connection((host, int(port)), self.timeout)
            s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            s = ssl.create_default_context(cafile=os.environ["TIDEPOOL_CLUSTER"] + ".crt").wrap_socket(
                s, server_hostname=host
            )
        self.sock = s

    def begin(self, op, body=None, key=None, ms=None):
        h = {"Content-Type": "application/json"}
        if self.token:
            h["Authorization"] = "Bearer " + self.token
        if key:
            h["Idempotency-Key"] = key
        if ms:
            h["Tidepool-Timeout-Ms"] = str(ms)
        if body is None:
            self.request("GET", op, None, h)
        else:
            self.request("POST", "/v1/" + op, json.dumps(body).encode(), h)
        return self.getresponse()

    def call(self, *a, **k):
        """The answer, with its status. That is 0 if the connection broke."""
        try:
            r = self.begin(*a, **k)
            data = r.read()
            if a[0] == "promote-all" and r.status == 200:
                return {"status": 200, "items": [json.loads(x) for x in data.splitlines()]}
            return dict(json.loads(data), status=r.status)
        except (OSError, ValueError, http.client.HTTPException) as e:
            self.close()
            return {"status": 0, "outcome": "unknown", "reason": "broken", "error": repr(e)}

    def lines(self, *a, **k):
        for line in self.begin(*a, **k):
            yield json.loads(line)
