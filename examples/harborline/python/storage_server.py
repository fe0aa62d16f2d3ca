#!/usr/bin/env python3
"""A Harborline storage server for one volume, which reaches Tidepool through its agent. See docs/agent.md.

usage: storage_server.py NAME DATA_DIR AGENT_SOCKET VOLUME SERVER=127.X.Y.Z:PORT...

The invariant: an acknowledged block is on every server that Tidepool could let promote, now or after a request that is
still under way. The packets are those of the Java sample.
"""
import http.client
import ipaddress
import itertools
import json
import os
import socket
import struct
import sys
import threading
import time
import traceback
import uuid
from typing import Any, NamedTuple

BLOCKS, BLOCK_BYTES = 256, 4096
TICK_S, CALL_TIMEOUT_S, PEER_LOST_S = 0.05, 0.5, 1.0

Address = tuple[str, int]
SLOT = struct.Struct(f">qiq{BLOCK_BYTES}s")


class Block(NamedTuple):
    epoch: int  # Its sender's in a packet, and on disk that of the primary which it came from.
    number: int
    version: int
    data: bytes


class Standing(NamedTuple):
    epoch: int
    primary: str | None
    secondary: str | None = None
    recruit: str | None = None  # It has every block, and an attach in this epoch may have named it, or may yet.


class Agent(http.client.HTTPConnection):
    def __init__(self, path: str) -> None:
        super().__init__("agent")
        self.path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(5)
        self.sock.connect(self.path)

    def ask(self, operation: str, **fields: object) -> Any:
        """The reply, which has a record if it was granted or refused. No reply is the same as an unknown outcome."""
        headers = {"Content-Type": "application/json", "Tidepool-Timeout-Ms": "2000"}
        if operation == "attach":  # Its epoch lets it take effect only once, so each try may have a new key.
            headers["Idempotency-Key"] = f"{time.time():.6f}-{uuid.uuid4()}"
        try:
            self.request("POST", f"/v1/{operation}", json.dumps(fields).encode(), headers)
            return json.load(self.getresponse())
        except (OSError, http.client.HTTPException):
            self.close()
            return {"outcome": "unknown"}


class Server:
    def __init__(self, name: str, folder: str, agent: Agent, volume: str, addresses: dict[str, Address]) -> None:
        self.name, self.folder, self.agent, self.volume, self.addresses = name, folder, agent, volume, addresses
        self.lock = threading.RLock()
        self.heard = time.monotonic()
        os.makedirs(folder, exist_ok=True)
        self.blocks = os.open(f"{folder}/blocks", os.O_RDWR | os.O_CREAT | os.O_DSYNC, 0o600)
        os.ftruncate(self.blocks, BLOCKS * SLOT.size)
        self.standing = Standing(0, None)
        if os.path.exists(f"{folder}/standing"):
            with open(f"{folder}/standing") as file:
                self.standing = Standing(*json.load(file))

    # Every call to Tidepool is here. It has a thread of its own, so that a healthy pair goes on without Tidepool.

    def steward(self) -> None:
        promoting_from = answered_in = None
        while True:
            now = self.standing
            claim = {"volume": self.volume, "server": self.name, "epoch": now.epoch}
            alone = now.primary == self.name and not mirror_of(now)
            peer_lost = not alone and self.silence() > PEER_LOST_S
            # A promote without an answer may have dropped the peer, so it is repeated even if the peer is back.
            if (peer_lost and self.name in (now.primary, now.secondary)) or promoting_from == now.epoch:
                promoting_from = now.epoch
                reply = self.agent.ask("promote", **claim)
            elif now.recruit:
                reply = self.agent.ask("attach", secondary=now.recruit, **claim)
            elif peer_lost or answered_in != now.epoch:
                # A record that names this server makes the agent hold the volume.
                reply = self.agent.ask("read", volume=self.volume)
            else:
                reply = {}
            if "record" in reply:
                promoting_from, answered_in = None, reply["record"]["epoch"]
                self.learn(Standing(**reply["record"]))
            time.sleep(max(TICK_S, reply.get("retry_after_ms", 0) / 1000))

    def learn(self, record: Standing) -> None:
        with self.lock:  # A record of the same epoch must not make a primary forget its recruit.
            now = self.standing
            if record.epoch > now.epoch or (record.epoch == now.epoch and now.primary != self.name):
                self.adopt(record)

    # The data path.

    def serve(self) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as port:
            port.bind(self.addresses[self.name])
            while True:
                packet, caller = port.recvfrom(2 * SLOT.size)
                try:
                    kind, volume, sender, block = decode(packet)
                except (struct.error, ValueError):
                    continue
                if volume == self.volume and kind in ("READ", "WRITE", "MIRROR"):
                    with self.lock:
                        done = self.serve_primary(sender, block) if kind == "MIRROR" else self.serve_host(kind, block)
                        held = self.read(block.number)._replace(epoch=self.standing.epoch)
                    port.sendto(encode("DONE" if done else "NOT_DONE", volume, self.name, held), caller)

    def serve_host(self, kind: str, block: Block) -> bool:
        now = self.standing
        mirror = mirror_of(now)
        if now.primary != self.name or (mirror and self.silence() > CALL_TIMEOUT_S):
            return False
        if kind == "WRITE" and block.version > self.read(block.number).version:
            self.write(block._replace(epoch=now.epoch))
        # A read is mirrored too, which is what stops a deposed primary.
        return not mirror or self.send(now, mirror, block.number)

    def serve_primary(self, sender: str, block: Block) -> bool:
        if block.epoch < self.standing.epoch:
            return False
        if block.epoch > self.standing.epoch:  # If this server is only a recruit, Tidepool will refuse its promote.
            self.adopt(Standing(block.epoch, sender, self.name))
        held = self.read(block.number)
        if (block.epoch, block.version) > (held.epoch, held.version):
            self.write(block)
        self.heard = time.monotonic()
        return True

    def keep_mirror(self) -> None:
        for spare in itertools.cycle(name for name in self.addresses if name != self.name):
            now = self.standing
            if now.primary == self.name and (mirror := mirror_of(now)):
                self.send(now, mirror, 0)  # The heartbeat.
            elif now.primary == self.name:
                self.recruit(now, spare)
            time.sleep(TICK_S)

    def recruit(self, alone: Standing, spare: str) -> None:
        """Copy first, attach last. Hosts wait only for the blocks that they wrote meanwhile."""
        sent = [self.read(number).version for number in range(BLOCKS)]
        if all(self.send(alone, spare, number) for number in range(BLOCKS)):
            with self.lock:
                changed = [number for number in range(BLOCKS) if self.read(number).version != sent[number]]
                if all(self.send(alone, spare, number) for number in changed) and self.standing == alone:
                    self.adopt(alone._replace(recruit=spare))

    def send(self, standing: Standing, peer: str, number: int) -> bool:
        with self.lock:
            if self.standing != standing:
                return False
            block = self.read(number)._replace(epoch=standing.epoch)
        with socket.socket(type=socket.SOCK_DGRAM) as call:  # A socket for each call, so a late answer finds nobody.
            try:
                call.bind((self.addresses[self.name][0], 0))
                call.settimeout(CALL_TIMEOUT_S)
                call.connect(self.addresses[peer])
                call.send(encode("MIRROR", self.volume, self.name, block))
                kind, _, _, held = decode(call.recv(2 * SLOT.size))
            except OSError:
                return False
        stored = kind == "DONE" and held.number == number and held.version >= block.version
        if stored:
            self.heard = time.monotonic()
        return stored

    def silence(self) -> float:
        return time.monotonic() - self.heard

    def read(self, number: int) -> Block:
        with self.lock:
            return Block(*SLOT.unpack(os.pread(self.blocks, SLOT.size, number * SLOT.size)))._replace(number=number)

    def write(self, block: Block) -> None:
        os.pwrite(self.blocks, SLOT.pack(*block), block.number * SLOT.size)

    def adopt(self, standing: Standing) -> None:
        """On disk first: a forgotten epoch would let an old primary in, and a forgotten recruit would miss writes."""
        if standing != self.standing:
            with open(f"{self.folder}/standing.next", "w") as file:
                json.dump(standing, file)
                file.flush()
                os.fsync(file.fileno())
            os.replace(f"{self.folder}/standing.next", f"{self.folder}/standing")
            folder = os.open(self.folder, os.O_RDONLY)
            os.fsync(folder)
            os.close(folder)
            self.standing, self.heard = standing, time.monotonic()
            print(time.strftime("%T"), self.name, standing, flush=True)


def mirror_of(standing: Standing) -> str | None:
    return standing.recruit or standing.secondary


def encode(kind: str, volume: str, sender: str, block: Block) -> bytes:
    texts = (text.encode() for text in (kind, volume, sender))
    return b"".join(struct.pack(">H", len(text)) + text for text in texts) + SLOT.pack(*block)


def decode(packet: bytes) -> tuple[str, str, str, Block]:
    texts = []
    for _ in range(3):
        end = 2 + int.from_bytes(packet[:2], "big")
        texts.append(packet[2:end].decode())
        packet = packet[end:]
    block = Block(*SLOT.unpack(packet))
    if not 0 <= block.number < BLOCKS:
        raise ValueError("no such block")
    kind, volume, sender = texts
    return kind, volume, sender, block


def halt(failure: threading.ExceptHookArgs) -> None:
    """A failed disk or a bug ends the process, and the peers take over."""
    traceback.print_exception(failure.exc_value)
    os._exit(1)


def main(name: str, folder: str, agent_socket: str, volume: str, *servers: str) -> None:
    addresses = {}
    for each in servers:
        peer, address = each.split("=")
        host, port = address.split(":")
        if not ipaddress.ip_address(host).is_loopback:
            sys.exit("the sample's packets are not authenticated, so it stays on loopback")
        addresses[peer] = (host, int(port))
    server = Server(name, folder, Agent(agent_socket), volume, addresses)
    threading.excepthook = halt
    for job in (server.steward, server.keep_mirror):
        threading.Thread(target=job, daemon=True).start()
    server.serve()


if __name__ == "__main__":
    if len(sys.argv) < 7:
        sys.exit(__doc__)
    main(*sys.argv[1:])
