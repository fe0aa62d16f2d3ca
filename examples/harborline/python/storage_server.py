#!/usr/bin/env python3
"""A Harborline storage server for one volume, which reaches Tidepool through its agent. See docs/agent.md.

usage: storage_server.py NAME DATA_DIR AGENT_SOCKET VOLUME SERVER=127.X.Y.Z:PORT...

The invariant: an acknowledged block is on every server that Tidepool could let promote, now or after a request that is
still under way, unless that server knows that it lacks blocks, and so does not ask.
The packets are those of the Java sample.
"""
import contextlib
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
import zlib
from typing import Any, NamedTuple

BLOCKS, BLOCK_BYTES = 256, 4096
TICK_S, CALL_TIMEOUT_S, PEER_LOST_S = 0.05, 0.5, 1.0
# A secondary that has gone deaf can win a promote whose answer it never hears, so a living primary goes first.
PRIMARY_LOST_S = 2 * PEER_LOST_S
# The key in which a volume's first primary stores its epoch. No other volume of that name ever has that epoch.
FIRST_EPOCH = "first-epoch"

Address = tuple[str, int]
SLOT = struct.Struct(f">qiq{BLOCK_BYTES}s")
# The mark of a whole copy ends the file of blocks, so that it cannot outlast any of them.
WHOLE_AT = BLOCKS * SLOT.size


class Block(NamedTuple):
    epoch: int  # Its sender's in a packet, and on disk that of the primary which it came from.
    number: int
    version: int
    data: bytes

    def replaces(self, held: "Block") -> bool:
        """Other data under the same version are those of a write that a full disk cut short."""
        return self.version > held.version or (self.version == held.version and self.data != held.data)


BLANK = Block(0, 0, 0, bytes(BLOCK_BYTES))


class Packet(NamedTuple):
    kind: str
    volume: str
    sender: str
    first_epoch: int  # A copy gives 0 unless it has every block.
    block: Block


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
        if operation in ("attach", "put"):  # A repeat of either changes nothing, so each try may have a new key.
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
        os.ftruncate(self.blocks, WHOLE_AT + 8)
        self.standing = Standing(0, None)
        if os.path.exists(f"{folder}/standing"):
            with open(f"{folder}/standing") as file:
                self.standing = Standing(*json.load(file))
        # The first epoch of the volume of which this disk has had every block. With 0 it neither serves nor promotes.
        self.whole = int.from_bytes(os.pread(self.blocks, 8, WHOLE_AT), "big")
        self.mirror_whole = False

    # Every call to Tidepool is here. It has a thread of its own, so that a healthy pair goes on without Tidepool.

    def steward(self) -> None:
        promoting_from = looked_in = unnamed_in = None
        latest, quiet_until = 0, time.monotonic()
        while True:
            now = self.standing
            claim = {"volume": self.volume, "server": self.name, "epoch": now.epoch}
            peer_lost = is_peer_lost(self.name, now, self.silence())
            current = self.whole and now.epoch >= latest and self.name in (now.primary, now.secondary)
            # A hint that other work was given does not hold up a failover.
            if time.monotonic() < quiet_until and not (current and peer_lost and promoting_from != now.epoch):
                time.sleep(TICK_S)
                continue
            # A promote without an answer may have dropped the peer, so it is repeated even if the peer is back.
            if current and (peer_lost or promoting_from == now.epoch):
                promoting_from = now.epoch
                reply = self.change("promote", **claim)
            elif current and unnamed_in == now.epoch and now.primary == self.name:
                unnamed_in = None
                reply = self.agent.ask("put", key=FIRST_EPOCH, value=str(now.epoch), **claim)
            elif current and now.recruit and self.mirror_whole:  # It may have lost its disk while this one was down.
                reply = self.change("attach", secondary=now.recruit, **claim)
            elif peer_lost or looked_in != now.epoch or now.epoch < latest:
                # A record that names this server makes the agent hold the volume.
                reply = self.agent.ask("get", volume=self.volume, key=FIRST_EPOCH)
                if reply["outcome"] == "ok":
                    record, first = Standing(**reply["record"]), first_epoch_in(reply)
                    self.learn_volume(record, first)
                    looked_in = record.epoch if first else None
                    unnamed_in = record.epoch if not first and self.whole == record.epoch else None
            else:
                reply = {}
            if "record" in reply:
                promoting_from, latest = None, max(latest, reply["record"]["epoch"])
            quiet_until = time.monotonic() + reply.get("retry_after_ms", 0) / 1000
            time.sleep(TICK_S)

    def change(self, operation: str, **fields: object) -> Any:
        """A refusal's record may be that of a new volume of the name, so it only makes the steward look."""
        reply = self.agent.ask(operation, **fields)
        if reply["outcome"] == "ok":
            self.learn(Standing(**reply["record"]))
        return reply

    def open_for_host(self, port: socket.socket, host: Address) -> None:
        """Only a read that begins now will do: this server's own copy may be of a volume that was deleted."""
        with contextlib.closing(Agent(self.agent.path)) as agent:
            reply = agent.ask("get", volume=self.volume, key=FIRST_EPOCH)
        first = first_epoch_in(reply) if reply["outcome"] == "ok" else 0
        port.sendto(encode(Packet("DONE" if first else "NOT_DONE", self.volume, "", first, BLANK)), host)

    # The data path.

    def learn_volume(self, record: Standing, first_epoch: int) -> None:
        with self.lock:
            if record.epoch < self.standing.epoch:
                return
            if first_epoch:
                self.forget_unless_of(first_epoch)
            elif not any(self.read(number).version for number in range(BLOCKS)):
                self.set_whole(record.epoch if self.name in (record.primary, record.secondary) else 0)
            else:  # A new volume of the name looks like this one after a recovery that lost its keys.
                print(self.volume, "has no first epoch. Store it again, or remove this copy", flush=True)
                return
            self.learn(record)

    def learn(self, record: Standing) -> None:
        with self.lock:  # A record of the same epoch must not make a primary forget its recruit.
            now = self.standing
            if record.epoch > now.epoch or (record.epoch == now.epoch and now.primary != self.name):
                self.adopt(record)

    def serve(self) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as port:
            port.bind(self.addresses[self.name])
            while True:
                datagram, caller = port.recvfrom(2 * SLOT.size)
                try:
                    request = decode(datagram)
                except (struct.error, ValueError):
                    continue
                if request.volume == self.volume and request.kind == "OPEN":
                    threading.Thread(target=self.open_for_host, args=(port, caller), daemon=True).start()
                elif request.volume == self.volume and request.kind in ("READ", "WRITE", "MIRROR", "PROBE", "COPIED"):
                    port.sendto(encode(self.answer(request)), caller)

    def answer(self, request: Packet) -> Packet:
        with self.lock:
            done = self.serve_host(request) if request.kind in ("READ", "WRITE") else self.serve_primary(request)
            return self.packet("DONE" if done else "NOT_DONE", self.read(request.block.number))

    def serve_host(self, request: Packet) -> bool:
        now, block = self.standing, request.block
        mirror = mirror_of(now)
        if not self.whole or request.first_epoch != self.whole or now.primary != self.name:
            return False
        if mirror and self.silence() > CALL_TIMEOUT_S:
            return False
        if request.kind == "WRITE" and block.replaces(self.read(block.number)):
            self.write(block._replace(epoch=now.epoch))
        # A read is mirrored too. That stops a deposed primary, and shows no block that a failover could take back.
        return not mirror or self.call(mirror, self.packet("MIRROR", self.read(block.number))) is True

    def serve_primary(self, request: Packet) -> bool:
        block = request.block
        # An empty disk may have forgotten the epoch that deposed the sender, so Tidepool must answer first.
        if not self.standing.epoch or block.epoch < self.standing.epoch:
            return False
        self.forget_unless_of(request.first_epoch)
        if block.epoch > self.standing.epoch:  # If this server is only a recruit, Tidepool will refuse its promote.
            self.adopt(Standing(block.epoch, request.sender, self.name))
        if request.kind != "PROBE":  # Its sender hears no answers, and may hear no host either.
            self.heard = time.monotonic()
        if request.kind == "COPIED":  # The first blocks may have gone to a disk that was wiped since.
            same = block.data == self.digest().data
            if same:
                self.set_whole(request.first_epoch)
            return same
        held = self.read(block.number)
        if block.epoch > held.epoch or (block.epoch == held.epoch and block.replaces(held)):
            self.write(block)
        return True

    def keep_mirror(self) -> None:
        for spare in itertools.cycle(name for name in self.addresses if name != self.name):
            self.tend(spare)
            time.sleep(TICK_S)

    def tend(self, spare: str) -> None:
        now = self.standing
        if now.primary == self.name and (mirror := mirror_of(now)):
            if self.send(now, mirror, 0) and not self.mirror_whole:  # The heartbeat.
                self.copy_to(now, mirror)
        elif now.primary == self.name:
            self.copy_to(now, spare)

    def copy_to(self, primary: Standing, peer: str) -> None:
        """Copy first, attach last. Hosts wait only for the blocks that they wrote meanwhile."""
        sent = [self.read(number).version for number in range(BLOCKS)]
        if all(self.send(primary, peer, number) for number in range(BLOCKS)):
            with self.lock:
                changed = [number for number in range(BLOCKS) if self.read(number).version != sent[number]]
                if all(self.send(primary, peer, number) for number in changed) and self.standing == primary:
                    if self.call(peer, self.packet("COPIED", self.digest())) and not mirror_of(primary):
                        self.adopt(primary._replace(recruit=peer))

    def send(self, standing: Standing, peer: str, number: int) -> bool:
        with self.lock:
            if self.standing != standing or not self.whole:
                return False
            request = self.packet("PROBE" if self.silence() > CALL_TIMEOUT_S else "MIRROR", self.read(number))
        return self.call(peer, request) is not None

    def call(self, peer: str, request: Packet) -> bool | None:
        """Whether the peer has every block, if it did as asked."""
        answer, block = self.exchange(peer, request), request.block
        if not answer or answer.kind != "DONE":
            return None
        if answer.block.number != block.number or answer.block.version < block.version:
            return None
        self.heard = time.monotonic()
        self.mirror_whole = has_all = answer.first_epoch == request.first_epoch
        return has_all

    def exchange(self, peer: str, request: Packet) -> Packet | None:
        with socket.socket(type=socket.SOCK_DGRAM) as call:  # A socket for each call, so a late answer finds nobody.
            try:
                call.bind((self.addresses[self.name][0], 0))
                call.settimeout(CALL_TIMEOUT_S)
                call.connect(self.addresses[peer])
                call.send(encode(request))
                return decode(call.recv(2 * SLOT.size))
            except OSError:
                return None

    def packet(self, kind: str, block: Block) -> Packet:
        return Packet(kind, self.volume, self.name, self.whole, block._replace(epoch=self.standing.epoch))

    def digest(self) -> Block:
        """A checksum of every block, in the form of a block."""
        checksum = zlib.crc32(b"".join(SLOT.pack(*self.read(number))[8:] for number in range(BLOCKS)))
        return BLANK._replace(data=struct.pack(">q", checksum).ljust(BLOCK_BYTES, b"\0"))

    def silence(self) -> float:
        return time.monotonic() - self.heard

    def read(self, number: int) -> Block:
        with self.lock:
            return Block(*SLOT.unpack(os.pread(self.blocks, SLOT.size, number * SLOT.size)))._replace(number=number)

    def write(self, block: Block) -> None:
        self.store(SLOT.pack(*block), block.number * SLOT.size)

    def store(self, data: bytes, at: int) -> None:
        if os.pwrite(self.blocks, data, at) != len(data):
            raise OSError("the disk took only a part of a write, so it may be full")

    def adopt(self, standing: Standing) -> None:
        """On disk first: a forgotten epoch would let an old primary in, and a forgotten recruit would miss writes."""
        if standing != self.standing:
            self.save(standing)
            self.standing, self.heard = standing, time.monotonic()
            print(time.strftime("%T"), self.name, standing, flush=True)

    def forget_unless_of(self, first_epoch: int) -> None:
        if self.whole != first_epoch:
            self.set_whole(0)

    def set_whole(self, first_epoch: int) -> None:
        if self.whole != first_epoch:
            self.store(first_epoch.to_bytes(8, "big"), WHOLE_AT)
            self.whole = first_epoch

    def save(self, standing: Standing) -> None:
        with open(f"{self.folder}/standing.next", "w") as file:
            json.dump(standing, file)
            file.flush()
            os.fsync(file.fileno())
        os.replace(f"{self.folder}/standing.next", f"{self.folder}/standing")
        folder = os.open(self.folder, os.O_RDONLY)
        os.fsync(folder)
        os.close(folder)


def mirror_of(standing: Standing) -> str | None:
    return standing.recruit or standing.secondary


def is_peer_lost(name: str, standing: Standing, silence_s: float) -> bool:
    if standing.primary == name:
        return bool(mirror_of(standing)) and silence_s > PEER_LOST_S
    return silence_s > PRIMARY_LOST_S


def first_epoch_in(reply: Any) -> int:
    return int(reply["values"][0] or 0)


def encode(packet: Packet) -> bytes:
    texts = (text.encode() for text in (packet.kind, packet.volume, packet.sender))
    head = b"".join(struct.pack(">H", len(text)) + text for text in texts)
    return head + struct.pack(">q", packet.first_epoch) + SLOT.pack(*packet.block)


def decode(datagram: bytes) -> Packet:
    texts = []
    for _ in range(3):
        end = 2 + int.from_bytes(datagram[:2], "big")
        texts.append(datagram[2:end].decode())
        datagram = datagram[end:]
    block = Block(*SLOT.unpack(datagram[8:]))
    if not 0 <= block.number < BLOCKS:
        raise ValueError("no such block")
    kind, volume, sender = texts
    return Packet(kind, volume, sender, int.from_bytes(datagram[:8], "big"), block)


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
