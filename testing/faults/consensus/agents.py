"""Calls to an agent's socket or a node's port, on a connection that stays open."""
import http.client
import json
import os
import random
import socket
import time


class Node(http.client.HTTPConnection):
    """Needs an operator's token in TOKEN."""

    def __init__(self, number):
        super().__init__(f"127.0.1.{number}", 7400)

    def call(self, name, keyed=False, timeout_ms=None, **body):
        headers = {"Content-Type": "application/json"}
        if not isinstance(self, Agent):
            headers["Authorization"] = "Bearer " + os.environ["TOKEN"]
        if keyed:
            headers["Idempotency-Key"] = f"{time.time():.6f}-{random.getrandbits(60)}"
        if timeout_ms:
            headers["Tidepool-Timeout-Ms"] = str(timeout_ms)
        start = time.monotonic()
        self.request("POST", f"/v1/{name}", json.dumps(body).encode(), headers)
        answer = json.loads(self.getresponse().read())
        answer.pop("message", None)
        answer["ms"] = round(1000 * (time.monotonic() - start))
        return answer


class Agent(Node):
    def __init__(self, folder):
        super().__init__(0)
        self.path = f"{folder}/agent.sock"

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(self.path)
