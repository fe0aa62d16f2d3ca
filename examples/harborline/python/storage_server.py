#!/usr/bin/env python3
"""A Harborline storage server for one volume, which reaches Tidepool through its agent. See docs/agent.md.

usage: storage_server.py NAME DATA_DIR AGENT_SOCKET VOLUME SERVER=127.X.Y.Z:PORT...

The invariant: an acknowledged block is on every server that Tidepool could let promote, now or after a request that is
still under way. The packets are those of the Java sample.
"""
import collections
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

BLOCKS, BLOCK_BYTES = 256, 4096
TICK_S, CALL_TIMEOUT_S, PEER_LOST_S = 0.05, 0.5, 1.0

# A block and an epoch: its sender's in a packet, and on disk that of the primary which it came from.
SLOT = struct.Struct(f">qiq{BLOCK_BYTES}s")
Block = collections.namedtuple("Block", "epoch index version data")
# A recruit has every block, and an attach in this epoch may have named it, or may yet.
Standing = collections.namedtuple("Standing", "epoch primary secondary recruit", defaults=(None, None))


class Agent(http.client.HTTPConnection):
    def __init__(self, path):
        super().__init__("agent")
        self.path = path

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(5)
        self.sock.connect(self.path)

    def ask(self, operation, **fields):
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
    def __init__(self, name, folder, agent, volume, addresses):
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

    def steward(self):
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
            elif peer_lost or answered_in != now.epoch:  # A record that names this server makes the agent hold the volume.
                reply = self.agent.ask("read", volume=self.volume)
            else:
                reply = {}
            if "record" in reply:
                promoting_from, answered_in = None, reply["record"]["epoch"]
                self.learn(Standing(**reply["record"]))
            time.sleep(max(TICK_S, reply.get("retry_after_ms", 0) / 1000))

    def learn(self, record):
        with self.lock:  # A record of the same epoch must not make a primary forget its recruit.
            now = self.standing
            if record.epoch > now.epoch or (record.epoch == now.epoch and now.primary != self.name):
                self.adopt(record)

    # The data path.

    def serve(self):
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
                        held = self.read(block.index)._replace(epoch=self.standing.epoch)
                    port.sendto(encode("DONE" if done else "NOT_DONE", volume, self.name, held), caller)

    def serve_host(self, kind, block):
        now = self.standing
        if now.primary != self.name or (mirror_of(now) and self.silence() > CALL_TIMEOUT_S):
            return False
        if kind == "WRITE" and block.version > self.read(block.index).version:
            self.write(block._replace(epoch=now.epoch))
        # A read is mirrored too, which is what stops a deposed primary.
        return not mirror_of(now) or self.send(now, mirror_of(now), block.index)

    def serve_primary(self, sender, block):
        if block.epoch < self.standing.epoch:
            return False
        if block.epoch > self.standing.epoch:  # If this server is only a recruit, Tidepool will refuse its promote.
            self.adopt(Standing(block.epoch, sender, self.name))
        held = self.read(block.index)
        if (block.epoch, block.version) > (held.epoch, held.version):
            self.write(block)
        self.heard = time.monotonic()
        return True

    def keep_mirror(self):
        for spare in itertools.cycle(name for name in self.addresses if name != self.name):
            now = self.standing
            if now.primary == self.name and mirror_of(now):
                self.send(now, mirror_of(now), 0)  # The heartbeat.
            elif now.primary == self.name:
                self.recruit(now, spare)
            time.sleep(TICK_S)

    def recruit(self, alone, spare):
        """Copy first, attach last. Hosts wait only for the blocks that they wrote meanwhile."""
        sent = [self.read(index).version for index in range(BLOCKS)]
        if all(self.send(alone, spare, index) for index in range(BLOCKS)):
            with self.lock:
                changed = [index for index in range(BLOCKS) if self.read(index).version != sent[index]]
                if all(self.send(alone, spare, index) for index in changed) and self.standing == alone:
                    self.adopt(alone._replace(recruit=spare))

    def send(self, standing, peer, index):
        with self.lock:
            if self.standing != standing:
                return False
            block = self.read(index)._replace(epoch=standing.epoch)
        with socket.socket(type=socket.SOCK_DGRAM) as call:  # A socket for each call, so a late answer finds nobody.
            try:
                call.bind((self.addresses[self.name][0], 0))
                call.settimeout(CALL_TIMEOUT_S)
                call.connect(self.addresses[peer])
                call.send(encode("MIRROR", self.volume, self.name, block))
                kind, _, _, held = decode(call.recv(2 * SLOT.size))
            except OSError:
                return False
        stored = kind == "DONE" and held.index == index and held.version >= block.version
        if stored:
            self.heard = time.monotonic()
        return stored

    def silence(self):
        return time.monotonic() - self.heard

    def read(self, index):
        with self.lock:
            return Block(*SLOT.unpack(os.pread(self.blocks, SLOT.size, index * SLOT.size)))._replace(index=index)

    def write(self, block):
        os.pwrite(self.blocks, SLOT.pack(*block), block.index * SLOT.size)

    def adopt(self, standing):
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


def mirror_of(standing):
    return standing.recruit or standing.secondary


def encode(kind, volume, sender, block):
    texts = (text.encode() for text in (kind, volume, sender))
    return b"".join(struct.pack(">H", len(text)) + text for text in texts) + SLOT.pack(*block)


def decode(packet):
    texts = []
    for _ in range(3):
        end = 2 + int.from_bytes(packet[:2], "big")
        texts.append(packet[2:end].decode())
        packet = packet[end:]
    block = Block(*SLOT.unpack(packet))
    if not 0 <= block.index < BLOCKS:
        raise ValueError("no such block")
    return *texts, block


def halt(failure):
    """A failed disk or a bug ends the process, and the peers take over."""
    traceback.print_exception(failure.exc_value)
    os._exit(1)


def main(name, folder, agent_socket, volume, *servers):
    addresses = {}
    for each in servers:
        server, address = each.split("=")
        host, port = address.split(":")
        if not ipaddress.ip_address(host).is_loopback:
            sys.exit("the sample's packets are not authenticated, so it stays on loopback")
        addresses[server] = (host, int(port))
    server = Server(name, folder, Agent(agent_socket), volume, addresses)
    threading.excepthook = halt
    for job in (server.steward, server.keep_mirror):
        threading.Thread(target=job, daemon=True).start()
    server.serve()


if __name__ == "__main__":
    if len(sys.argv) < 7:
        sys.exit(__doc__)
    main(*sys.argv[1:])
