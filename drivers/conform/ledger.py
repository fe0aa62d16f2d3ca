"""Hosts that write numbered blocks over NBD, and hold every read against what was acknowledged."""
import random
import select
import socket
import struct
import threading
import time

BLOCKS, BLOCK_BYTES = 2048, 4096
READ, WRITE, FORCE_UNIT_ACCESS = 0, 1, 1


class Nbd:
    """One connection. Anything that breaks it is an OSError."""

    def __init__(self, address: tuple[str, int], export: str) -> None:
        self.socket = socket.create_connection(address)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.take(18)
        fixed_newstyle, export_name = 1, 1
        self.socket.sendall(
            struct.pack(">I8sII", fixed_newstyle, b"IHAVEOPT", export_name, len(export)) + export.encode()
        )
        self.take(134)

    def take(self, count: int) -> bytes:
        data = self.socket.recv(count, socket.MSG_WAITALL)
        if len(data) < count:
            raise ConnectionError("closed")
        return data

    def send(self, command: int, block: int, data: bytes = b"", handle: int = 0) -> None:
        flags = FORCE_UNIT_ACCESS if command == WRITE else 0
        self.socket.sendall(
            struct.pack(">IHHQQI", 0x25609513, flags, command, handle, block * BLOCK_BYTES, len(data) or BLOCK_BYTES)
            + data
        )

    def reply(self, command: int) -> tuple[int, bytes]:
        _, error, handle = struct.unpack(">IIQ", self.take(16))
        if error:
            raise OSError(error, "the request failed")
        return handle, self.take(BLOCK_BYTES) if command == READ else b""


def number_in(data: bytes) -> int:
    """It is -1 for a block that no host wrote."""
    return int.from_bytes(data[:8], "big") if data == data[:8] * (BLOCK_BYTES // 8) else -1


class Host:
    """Repeats each request until it is answered."""

    def __init__(self, volume: str, address: tuple[str, int]) -> None:
        self.volume, self.address, self.longest_wait = volume, address, 0.0
        self.connection: Nbd | None = None

    def ask(self, command: int, block: int, data: bytes = b"") -> bytes:
        return self.ask_together(command, {block: data})[block]

    def ask_together(self, command: int, requests: dict[int, bytes]) -> dict[int, bytes]:
        """Sends all before it waits for any. Requests and answers are by block."""
        began = time.monotonic()
        while True:
            try:
                self.connection = self.connection or Nbd(self.address, self.volume)
                for block, data in requests.items():
                    self.connection.send(command, block, data, handle=block)
                answers = dict(self.connection.reply(command) for _ in requests)
                self.longest_wait = max(self.longest_wait, time.monotonic() - began)
                return answers
            except OSError:
                self.connection = None
                time.sleep(0.02)


class Ledger(Host):
    """One volume's host, which writes until the process ends."""

    def __init__(self, volume: str, address: tuple[str, int], findings: list[str]) -> None:
        super().__init__(volume, address)
        self.findings, self.acknowledged = findings, [0] * BLOCKS
        self.writes, self.last_block, self.audit_due = 0, 0, False
        self.reads = 0
        threading.Thread(target=self.write, daemon=True).start()

    def check(self, block: int) -> None:
        found, due = number_in(self.ask(READ, block)), self.acknowledged[block]
        self.reads += 1
        if found != due:
            self.findings.append(
                f"lost write: block {block} of {self.volume} has write {found}, after {due} was acknowledged"
            )

    def write(self) -> None:
        while True:
            if self.audit_due:
                for block in range(BLOCKS):
                    self.check(block)
                self.audit_due = False
            block, number = random.randrange(BLOCKS), self.writes + 1
            self.check(block)
            self.ask(WRITE, block, number.to_bytes(8, "big") * (BLOCK_BYTES // 8))
            self.acknowledged[block], self.last_block, self.writes = number, block, number
            time.sleep(0.01)

    def straggle(self, server: Nbd, until: threading.Event) -> None:
        """Reads the newest block from one server, as a host does that never hears of a failover. It waits for no answer."""
        asked: list[tuple[int, int]] = []
        try:
            while not until.wait(0.02):
                block = self.last_block
                asked.append((block, self.acknowledged[block]))
                server.send(READ, block, handle=len(asked) - 1)
                while select.select([server.socket], [], [], 0)[0]:
                    handle, data = server.reply(READ)
                    (block, due), found = asked[handle], number_in(data)
                    if found < due:
                        self.findings.append(
                            f"stale read: a former primary gave write {found} for block {block} of {self.volume}, after {due} was acknowledged"
                        )
        except OSError:
            pass  # It was fenced.
