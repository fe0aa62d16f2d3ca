"""What the tests of both clients share. clients/check starts the nodes and the agent."""

import contextlib
import os
import socket
import tempfile
import threading
import unittest
from collections.abc import Callable

from tidepool import Client, Record

AGENT = os.environ["AGENT_SOCKET"]
NOWHERE = "127.0.0.1:1"


def nodes(token: str) -> Client:
    certificate = os.environ["TIDEPOOL_CLUSTER"] + ".crt"
    return Client.of_nodes([NOWHERE, os.environ["SECURE"]], os.environ[token], certificate, timeout=60)


class Relay:
    """Stands between a client and the agent, and breaks connections."""

    def __init__(self, folder: str) -> None:
        self.path = folder + "/relay.sock"
        self.answers_to_lose = 0
        self.after_loss: Callable[[], None] = lambda: None
        self._open: list[socket.socket] = []
        self.listener = socket.create_server(self.path, family=socket.AF_UNIX)
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self) -> None:
        for each in self._open:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                near, _ = self.listener.accept()
                far = socket.socket(socket.AF_UNIX)
                far.connect(AGENT)
                self._open += [near, far]
                threading.Thread(target=self._copy, args=(near, far, False), daemon=True).start()
                threading.Thread(target=self._copy, args=(far, near, True), daemon=True).start()

    def _copy(self, source: socket.socket, sink: socket.socket, is_answer: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if is_answer and self.answers_to_lose and b"outcome" in data:
                    self.answers_to_lose -= 1
                    self.after_loss()
                    self.cut()
                sink.sendall(data)


class VolumeTest(unittest.TestCase):
    """Each test has a volume whose secondary is the agent's server, west."""

    def setUp(self) -> None:
        self.operator = self.enterContext(nodes("OPERATOR_TOKEN"))
        self.west = self.enterContext(Client.of_agent(AGENT, timeout=60))
        self.relay = Relay(self.enterContext(tempfile.TemporaryDirectory()))
        self.addCleanup(self.relay.listener.close)
        self.addCleanup(self.relay.cut)
        self.relayed = self.enterContext(Client.of_agent(self.relay.path, timeout=60))
        self.volume = self.id() + "/卷"
        self.assertEqual(self.operator.create(self.volume, "east", "west").record, Record(1, "east", "west"))
