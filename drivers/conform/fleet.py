"""Seven nodes, the hosts, and storage servers that each have a network of their own. It all ends with this process."""
import contextlib
import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path
from typing import Any

# These exist only inside the run's namespaces.
HOSTS, NODES, PORT = "192.0.2.1", "192.0.2.2", 7500


def run(*command: str) -> str:
    return subprocess.run(command, check=True, text=True, capture_output=True).stdout


def family(process: int) -> list[int]:
    """The process and its descendants, parents first."""
    children: list[str] = []
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{process}/task").iterdir():
            with contextlib.suppress(OSError):
                children += (thread / "children").read_text().split()
    return [process, *(each for child in children for each in family(int(child)))]


def send(number: signal.Signals, processes: list[int]) -> None:
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process, number)


class Server:
    def __init__(self, fleet: "Fleet", number: int) -> None:
        self.fleet, self.name, self.host = fleet, f"s{number}", f"192.0.2.{10 + number}"
        self.inside = ["nsenter", f"--net=/run/netns/{self.name}"]  # `ip netns exec` would hold on to every mount.
        run("ip", "netns", "add", self.name)
        run(*f"ip link add to-{self.name} master switch up type veth peer eth0 netns {self.name}".split())
        for command in (f"addr add {self.host}/24 dev eth0", "link set eth0 up", "link set lo up"):
            run("ip", "-n", self.name, *command.split())

    def start(self) -> None:
        options = f"--server {self.name} --data {self.name} --cluster {self.name}.credential --no-rehearsal".split()
        agent = [self.fleet.launcher, "agent", *options, "--driver", self.fleet.driver, "--trash-hours", "0"]
        self.agent = self.fleet.spawn(self.name, *self.inside, *agent)

    def processes(self) -> list[int]:
        return family(self.agent.pid)

    def driver(self) -> list[int]:
        """Its process, if it runs."""
        for process in self.processes():
            with contextlib.suppress(OSError):
                if Path(f"/proc/{process}/comm").read_text() == "flock\n":
                    return family(process)[1:2]
        return []

    def kill(self) -> None:
        send(signal.SIGKILL, self.processes())
        self.agent.wait()

    def stop(self) -> None:
        self.agent.terminate()
        self.agent.wait()

    def wipe(self) -> None:
        shutil.rmtree(self.name, ignore_errors=os.path.ismount(self.name))  # A mount point stays.

    def move_to_own_disk(self) -> None:
        """From now on its folder is a file system that can lose power."""
        if not os.path.ismount(self.name):
            self.stop()
            for sign in Path(self.name).glob("volumes/*/blocks.mark"):
                sign.unlink()  # As docs/copies.md says for a move to another disk.
            run("mkfs.ext4", "-q", "-d", self.name, f"{self.name}.disk", "1G")
            run("mount", "-o", "loop", f"{self.name}.disk", self.name)
            self.start()

    def lose_power(self) -> None:
        """Its processes must be stopped. Whatever they have not synced is gone."""
        folder, shut_down, without_flush = os.open(self.name, os.O_RDONLY), 0x8004587D, 2
        fcntl.ioctl(folder, shut_down, struct.pack("I", without_flush))
        os.close(folder)
        self.kill()
        while subprocess.run(["umount", self.name], capture_output=True).returncode:
            time.sleep(0.05)  # Its last process is still on its way out.
        run("mount", "-o", "loop", f"{self.name}.disk", self.name)

    def cut(self, hook: str, rules: str) -> None:
        table = f"table ip cut {{ chain {hook} {{ type filter hook {hook} priority 0; {rules}; }}; }}"
        run(*self.inside, "nft", table)

    def heal(self) -> None:
        run(*self.inside, "nft", "flush ruleset")

    def ports(self) -> list[int]:
        """Those on which it listens for TCP."""
        rows = [line.split() for line in Path(f"/proc/{self.agent.pid}/net/tcp").read_text().splitlines()]
        return [int(row[1].split(":")[1], 16) for row in rows if row[3] == "0A"]

    def has_blocks(self, volume: str) -> bool:
        return Path(self.name, "volumes", volume).exists()

    def received_bytes(self) -> int:
        return int(json.loads(run("ip", "-j", "-s", "link", "show", f"to-{self.name}"))[0]["stats64"]["tx"]["bytes"])


class Fleet:
    """It keeps its files in the current folder."""

    def __init__(self, launcher: str, driver: str) -> None:
        self.launcher, self.driver = launcher, driver
        os.environ["TIDEPOOL_CLUSTER"] = str(Path("cluster").absolute())
        for folder in ("/run", "/dev/shm"):
            run("mount", "-t", "tmpfs", "tmpfs", folder)
        run(*"ip link set lo up".split())
        run(*"ip link add switch up type bridge".split())
        for address in (HOSTS, NODES):
            run("ip", "addr", "add", f"{address}/24", "dev", "switch")
        self.servers = {server.name: server for server in (Server(self, number) for number in (1, 2, 3))}
        self.stragglers = Server(self, 4)  # Only its network is used.
        nodes = "".join(f"n{i},z,r{i % 3 + 1},m{i},{NODES}:{7400 + i}\n" for i in range(7))
        Path("nodes.csv").write_text("node,zone,rack,machine,address\n" + nodes)
        servers = "".join(f"{name},z,r{name[1:]},{each.host}:{PORT}\n" for name, each in self.servers.items())
        Path("servers.csv").write_text("server,zone,rack,supervisor\n" + servers)
        self.tidepool("init nodes.csv --max-volumes 1000 --no-wait")
        self.start_nodes()
        self.tidepool("init nodes.csv --servers servers.csv --timeout 120")
        self.tidepool("credential issue server --all --days 1 --out .")
        self.tidepool("credential issue reader hosts readers --prefix= --days 1 --out .")
        for server in self.servers.values():
            server.start()

    def start_nodes(self) -> None:
        command = [self.launcher, *"node --topology nodes.csv --no-rehearsal --no-api".split()]
        self.nodes = [self.spawn(f"n{i}", *command, "--name", f"n{i}", "--data", f"n{i}") for i in range(7)]

    def tidepool(self, arguments: str) -> str:
        return run(self.launcher, *arguments.split())

    def spawn(self, log: str, *command: str) -> subprocess.Popen[bytes]:
        with open(f"{log}.log", "a") as file:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=file, stderr=file)

    def create(self, volume: str, copies: str, port: int, size: str = "8M") -> None:
        self.tidepool(f"create {volume} {copies}")
        self.tidepool(f"cas {volume} size {size}")
        self.tidepool(f"cas {volume} writers hosts")
        self.tidepool(f"cas {volume} readers readers")
        self.connect(volume, f"127.0.0.1:{port}")

    def connect(self, volume: str, address: str, *prefix: str, name: str = "hosts") -> subprocess.Popen[bytes]:
        command = f"connect {volume} --listen {address} --cluster {name}.credential"
        command += " --user *" * bool(prefix)  # Its guests are in another network.
        return self.spawn(volume, *prefix, self.launcher, *command.split())

    def times_logged(self, text: str) -> int:
        return sum(Path(f"{name}.log").read_text().count(text) for name in self.servers)

    def saved(self) -> list[Any]:
        states = []
        for file in Path().glob("s?/volumes/*/state.json"):
            with contextlib.suppress(FileNotFoundError):  # Its copy was just dropped.
                states.append(json.loads(file.read_text()))
        return states

    def counts(self) -> dict[Path, int]:
        """That of each copy which a record names."""
        files = [
            Path(record[role], "volumes", volume, "progress.json")
            for volume, record in self.records().items()
            for role in ("primary", "secondary")
            if record[role]
        ]
        return {file: int(json.loads(file.read_text())["own"]) for file in files}

    def records(self) -> dict[str, Any]:
        """The newest that any server has saved, by volume."""
        return {
            each["volume"]: each["record"]
            for each in sorted(self.saved(), key=lambda each: int(each["record"]["epoch"]))
        }
