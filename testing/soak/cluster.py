"""Real nodes, each on an ext4 image of its own, and the faults that can befall them."""

import contextlib
import fcntl
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path

NODES = [f"n{i}" for i in range(1, 10)]
SERVERS = [f"s{i}" for i in range(1, 7)]
RACKS = [NODES[i::3] for i in range(3)]
PORT = 7400
IMAGE_BYTES = 2 << 30
ETH_P_IP = 0x0800
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def address(party: str) -> str:
    """A node's address, or the one from which a storage server's agent and Java client send."""
    return f"127.0.{1 if party in NODES else 2}.{party[1:]}"


def shell(*words: object, given: str | None = None) -> None:
    subprocess.run([str(word) for word in words], check=True, input=given, text=True)


class Cluster:
    zones = 1

    def __init__(self, work: Path) -> None:
        self.work = work
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self._images = work / "images"
        self._hung: set[str] = set()
        os.environ["TIDEPOOL_API_SECURITY"] = "PROXIED"
        os.environ.update(TIDEPOOL_CLUSTER=str(work / "cluster"), TIDEPOOL_JAVA_OPTS="-XX:TieredStopAtLevel=1")
        shell("ip", "link", "set", "lo", "up")
        for folder in (self._images, Path("/dev/shm")):
            folder.mkdir(exist_ok=True)
            shell("mount", "-t", "tmpfs", "soak", folder)

    def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.work / "build/tidepool", *map(str, words)], capture_output=True, text=True, check=False
        )

    def require(self, *words: object) -> str:
        done = self.command(*words)
        if done.returncode:
            raise RuntimeError(f"{words}: {done.stdout} {done.stderr}")
        return done.stdout.strip()

    def found(self) -> None:
        nodes, servers = self.work / "nodes.csv", self.work / "servers.csv"
        rows = [f"{n},z{i % self.zones},r{i % 3},m{i},{address(n)}:{PORT}\n" for i, n in enumerate(NODES)]
        nodes.write_text("node,zone,rack,machine,address\n" + "".join(rows))
        rows = [f"{s},z{i % self.zones},r{i % 3}\n" for i, s in enumerate(SERVERS)]
        servers.write_text("server,zone,rack\n" + "".join(rows))
        self.require("init", nodes, "--max-volumes", 20000, "--no-wait")
        for node in NODES:
            (self.work / node).mkdir()
            self._format(node)
            self.start(node)
        self.require("init", nodes, "--servers", servers, "--timeout", 180)
        self.require("credential", "issue", "server", "--all", "--days", 90, "--out", self.work / "credentials")

    def start(self, party: str) -> None:
        """Starts a node, or a storage server's agent, unless it runs."""
        if party in self.running:
            return
        if party in NODES:
            self._start_node(party, f"/dev/shm/{party}-marks")
        else:
            Path(f"/dev/shm/{party}").mkdir(exist_ok=True)
            credential = self.work / f"credentials/{party}.credential"
            socket = f"/dev/shm/{party}/agent.sock"
            self._launch(
                party, "agent", "--server", party, "--bind", address(party), "--cluster", credential, "--socket", socket
            )

    def send(self, party: str, number: signal.Signals) -> None:
        if party in self.running:
            self.running[party].send_signal(number)

    def kill(self, parties: list[str], number: signal.Signals = signal.SIGKILL) -> None:
        for party in parties:
            self.send(party, number)
            self.send(party, signal.SIGCONT)
        for party in parties:
            if party in self.running:
                self.running.pop(party).wait()

    def lose_power(self, nodes: list[str]) -> None:
        """The file system stops without writing its journal, so whatever was not synced is lost."""
        for node in nodes:
            self.send(node, signal.SIGSTOP)
        for node in nodes:
            self.fail_disk(node)
        self.kill(nodes)
        for node in nodes:
            self._unmount(node)
            self._mount(node, node)

    def fail_disk(self, node: str) -> None:
        """Every write and sync fails, until the machine loses power."""
        folder = os.open(self.work / node, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(folder)

    def hang_disk(self, node: str) -> None:
        shell("fsfreeze", "--freeze", self.work / node)
        self._hung.add(node)

    def fill_disk(self, node: str) -> None:
        with (self.work / node / "filler").open("wb") as filler, contextlib.suppress(OSError):
            os.posix_fallocate(filler.fileno(), 0, IMAGE_BYTES)

    def free_disks(self) -> None:
        """Those that hang or are full work again."""
        while self._hung:
            shell("fsfreeze", "--unfreeze", self.work / self._hung.pop())
        for filler in self.work.glob("n?/filler"):
            filler.unlink()

    def damage(self, node: str, chance: random.Random) -> None:
        """Overwrites, cuts short or deletes one file of a stopped node's log."""
        segment = chance.choice(sorted((self.work / node / "data").glob("segment-*")))
        at, harm = chance.randrange(segment.stat().st_size + 1), chance.choice(["overwrite", "cut", "delete"])
        with segment.open("r+b") as file:
            file.seek(at)
            if harm == "overwrite":
                file.write(chance.randbytes(512))
            elif harm == "cut":
                file.truncate()
            else:
                segment.unlink()

    def back_up_files(self, node: str) -> None:
        shell("fsfreeze", "--freeze", self.work / node)
        shutil.rmtree(self._images / f"{node}.files", ignore_errors=True)
        shell("cp", "-a", self.work / node / "data", self._images / f"{node}.files")
        shell("fsfreeze", "--unfreeze", self.work / node)

    def restore_files(self, node: str, options: str) -> None:
        """Puts a stopped node's backup over its folder, by rsync with these options."""
        shell("rsync", *options.split(), "--delete", f"{self._images / node}.files/", self.work / node / "data")

    def wipe(self, node: str) -> None:
        self.kill([node])
        self._unmount(node)
        self._format(node)

    def snapshot(self, node: str) -> None:
        """Takes an image of the blocks while the node runs, as a hypervisor does."""
        shell("fsfreeze", "--freeze", self.work / node)
        shell("cp", "--sparse=always", self._images / node, self._images / f"{node}.old")
        shell("fsfreeze", "--unfreeze", self.work / node)

    def roll_back(self, node: str) -> None:
        self.kill([node])
        self._unmount(node)
        (self._images / f"{node}.old").rename(self._images / node)
        self._mount(node, node)

    def start_clone(self, node: str) -> subprocess.Popen[bytes]:
        """Suspends a node, and boots its snapshot in its place, at the same path and address. Returns the original."""
        original = self.running.pop(node)
        original.send_signal(signal.SIGSTOP)
        self._mount(f"{node}.old", node)
        self._translate(address(node), "127.0.3.1")
        self._start_node(node, "/dev/shm/clone", "--bind", f"127.0.3.1:{PORT}", "--no-api")
        return original

    def end_clone(self, node: str, original: subprocess.Popen[bytes]) -> None:
        """Destroys the clone. The original is still suspended."""
        self.kill([node])
        shell("umount", self.work / node)
        (self._images / f"{node}.old").unlink()
        shutil.rmtree("/dev/shm/clone", ignore_errors=True)
        shell("nft", "delete table ip clone")
        self.running[node] = original

    def cut(self, links: list[tuple[list[str], list[str], int]]) -> None:
        """Drops that percentage of the packets from the first parties to the second, and ends the earlier cuts."""
        rules = ["add table ip cuts", "flush table ip cuts"]
        rules.append("add chain ip cuts heard { type filter hook prerouting priority -100; }")
        for senders, receivers, percent in links:
            pair = [", ".join(map(address, side)) for side in (senders, receivers)]
            share = f"numgen random mod 100 < {percent}" if percent < 100 else ""
            rules.append(f"add rule ip cuts heard ip saddr {{ {pair[0]} }} ip daddr {{ {pair[1]} }} {share} drop")
        shell("nft", "-f", "-", given="\n".join(rules) + "\n")

    def hold_packets(self, seconds: float) -> list[bytes]:
        """Copies of the UDP packets that are sent meanwhile, also of those that a cut drops."""
        packets, end = [], time.monotonic() + seconds
        with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)) as loopback:
            while time.monotonic() < end:
                packets.append(loopback.recv(1 << 16))
        return [packet for packet in packets if packet[9] == socket.IPPROTO_UDP]

    def deliver(self, packets: list[bytes]) -> None:
        with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as raw:
            for packet in packets:
                # Loopback leaves the UDP checksum unfinished, and zero stands for none.
                raw.sendto(packet[:26] + bytes(2) + packet[28:], (socket.inet_ntoa(packet[16:20]), 0))

    def _start_node(self, node: str, marks: str, *options: str) -> None:
        self._launch(node, "node", "--name", node, "--topology", self.work / "nodes.csv", "--marks", marks, *options)

    def _launch(self, party: str, *words: str | Path) -> None:
        command = [self.work / "build/tidepool", *words, "--data", self.work / party / "data", "--no-rehearsal"]
        with (self.work / f"{party}.log").open("ab") as log:
            self.running[party] = subprocess.Popen(command, stdout=log, stderr=log)

    def _translate(self, public: str, private: str) -> None:
        rules = f"""table ip clone {{
            chain before_cuts {{ type filter hook prerouting priority -200; ip saddr {private} udp sport {PORT} ip saddr set {public}; }}
            chain after_cuts {{ type filter hook input priority 0; ip daddr {public} udp dport {PORT} ip daddr set {private}; }}
        }}\n"""
        shell("nft", "-f", "-", given=rules)

    def _format(self, node: str) -> None:
        (self._images / node).unlink(missing_ok=True)
        shell("truncate", f"--size={IMAGE_BYTES}", self._images / node)
        shell("mkfs.ext4", "-q", "-N", 4096, "-J", "size=8", "-E", "lazy_journal_init=1", self._images / node)
        self._mount(node, node)

    def _mount(self, image: str, node: str) -> None:
        shell("mount", "-o", "loop,noinit_itable", self._images / image, self.work / node)

    def _unmount(self, node: str) -> None:
        """The machine goes down, and its mark with it."""
        shell("umount", self.work / node)
        shutil.rmtree(f"/dev/shm/{node}-marks", ignore_errors=True)


class ZonesOnFolders(Cluster):
    """Each rack is a zone, and the disks are plain folders. A power cut then takes only the mark."""

    zones = 3

    def fail_disk(self, node: str) -> None:
        """A folder cannot be made to lose what was not synced."""

    def _format(self, node: str) -> None:
        shutil.rmtree(self.work / node)
        (self.work / node).mkdir()

    def _mount(self, image: str, node: str) -> None:
        """The folder is there all the time."""

    def _unmount(self, node: str) -> None:
        shutil.rmtree(f"/dev/shm/{node}-marks", ignore_errors=True)
