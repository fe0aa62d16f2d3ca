"""Seven nodes, supervised storage servers and hosts. Each server and host has a network of its own. Use inside.sh."""
import contextlib
import fcntl
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path
import nbd

W, ROOT, T0 = Path(os.environ["W"]), Path.cwd(), time.time()
CONTROL = os.environ.get("CONTROL", "") not in ("", "0")
M = 1 << 20
os.environ.update(TIDEPOOL_CLUSTER=str(W / "cluster"), TIDEPOOL_JAVA_OPTS="-XX:TieredStopAtLevel=1")
os.chdir(W)


def say(*words):
    print(f"[{time.time() - T0:6.1f}]", *words, flush=True)


def end(status, *words):
    say(("holds:", "BUG:", "set-up failed:")[status], *words)
    os._exit(status)


sys.excepthook = lambda *problem: (traceback.print_exception(*problem), end(2, "an exception"))


def sh(command, check=True):
    done = subprocess.run(command, shell=True, capture_output=True, text=True)
    if check and done.returncode:
        end(2, f"{command}: {done.stdout} {done.stderr}")
    return (done.stdout + done.stderr).strip()


def t(words, check=True):
    return sh(f"{ROOT}/tidepool {words}", check)


def spawn(log, command):
    with open(f"{log}.log", "a") as file:
        return subprocess.Popen(command.split(), stdin=subprocess.DEVNULL, stdout=file, stderr=file)


def until(test, seconds, what=None, step=0.05):
    """Waits for test(). With `what`, running out of time is a failed set-up."""
    stop = time.time() + seconds
    while not (got := test()):
        if time.time() > stop:
            return end(2, "waited in vain for", what) if what else None
        time.sleep(step)
    return got


def family(process):
    children = []
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{process}/task").iterdir():
            with contextlib.suppress(OSError):
                children += (thread / "children").read_text().split()
    return [process, *(each for child in children for each in family(int(child)))]


def send(number, processes):
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process, number)


def narrow_loopback(inside):
    """So that 127.0.2.0/24 can lie between the namespaces."""
    sh(
        f"{inside} sh -c 'ip link set lo up; ip addr del 127.0.0.1/8 dev lo; ip addr add 127.0.0.1/32 dev lo;"
        " echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet'"
    )


class Machine:
    def __init__(self, name, number):
        self.name, self.address, self.inside = name, f"127.0.2.{number}", f"nsenter --net=/run/netns/{name}"
        sh(f"ip netns add {name} && ip link add to-{name} master switch up type veth peer eth0 netns {name}")
        narrow_loopback(self.inside)
        sh(f"ip -n {name} addr add {self.address}/24 dev eth0 scope global && ip -n {name} link set eth0 up")

    def cut(self, into="iifname eth0 drop", out="oifname eth0 drop"):
        sh(
            f"{self.inside} nft 'table ip cut {{ chain i {{ type filter hook input priority 0; {into}; }};"
            f" chain o {{ type filter hook output priority 0; {out}; }}; }}'"
        )

    def unplug(self):
        """The switch drops its IP packets, in both directions."""
        for other in MACHINES:
            rule = "iifname eth0 drop" if other is self else f"ip saddr {self.address} drop"
            sh(
                f"{other.inside} nft 'table ip off{self.name} {{ chain i {{ type filter hook input priority 0; {rule}; }}; }}'"
            )
        sh(
            f"nft 'table ip off{self.name} {{ chain i {{ type filter hook input priority 0; ip saddr {self.address} drop; }}; }}'"
        )

    def plug(self):
        for inside in ["", *(each.inside for each in MACHINES)]:
            sh(f"{inside} nft delete table ip off{self.name}", False)

    def heal(self):
        sh(f"{self.inside} nft delete table ip cut", False)


class Server(Machine):
    options = {}  # Further ones of the agents, by server.

    def __init__(self, number, mkfs, room):
        super().__init__(f"s{number}", 10 + number)
        self.disk, self.data, self.image, self.agent = (
            W / self.name,
            W / self.name / "data",
            W / "images" / self.name,
            None,
        )
        self.disk.mkdir()
        if mkfs:
            sh(f"truncate -s {room} {self.image} && {mkfs} {self.image}")
            self.mount()

    def mount(self):
        sh(f"mount -o loop {self.image} {self.disk}")

    def start(self):
        self.agent = spawn(
            self.name,
            f"{self.inside} {ROOT}/tidepool agent --server {self.name} --data {self.data}"
            f" --cluster {self.name}.credential --no-rehearsal --driver {ROOT}/drivers/qemu.py {self.options.get(self.name, '')}",
        )

    def processes(self, word=""):
        found = []
        for each in family(self.agent.pid):
            with contextlib.suppress(OSError):
                found += [each] * (word in Path(f"/proc/{each}/cmdline").read_text())
        return found

    def kill(self):
        send(signal.SIGKILL, self.processes())
        self.agent.wait()

    def stop(self):
        self.agent.terminate()
        self.agent.wait()

    def stop_disk(self):
        """The shutdown ioctl of ext4 and XFS, with no flush of the journal: what was not synced is lost."""
        folder = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))
        os.close(folder)

    def remount(self):
        until(lambda: not sh(f"umount {self.disk}", False), 20, "umount")
        self.mount()

    def blocks(self, volume):
        return self.data / "volumes" / volume / "blocks.raw"

    def state(self, volume):
        with contextlib.suppress(OSError, ValueError):
            return json.loads(self.blocks(volume).with_name("state.json").read_text())

    def log(self, lines=8):
        return "".join(
            f"\n    {self.name}: {line[:200]}" for line in Path(f"{self.name}.log").read_text().splitlines()[-lines:]
        )


def cut_power(*servers):
    for each in servers:
        send(signal.SIGSTOP, each.processes())
    for each in servers:
        each.cut()
        each.stop_disk()
        each.kill()
    for each in servers:
        each.remount()


class Disk:
    """A volume as a host has it: `tidepool connect`, and a QEMU with reconnect-delay, as in docs/supervisor.md."""

    ports = iter(range(10809, 11000))

    def __init__(self, host, volume):
        self.host, self.volume, self.port = host, volume, next(Disk.ports)
        self.connect()
        path = W / f"{self.port}.sock"
        self.qemu = spawn(
            f"{host.name}-{volume}",
            f"{host.inside} qemu-nbd -t -e 4 --discard=unmap -k {path} --image-opts"
            f" driver=nbd,host=127.0.0.1,port={self.port},export={volume},reconnect-delay=600",
        )
        until(path.exists, 60, "the host's QEMU")
        time.sleep(0.1)
        self.nbd = nbd.NBD()
        self.nbd.connect_unix(str(path))

    def connect(self):
        self.relay = spawn(
            f"{self.host.name}-{self.volume}",
            f"{self.host.inside} {ROOT}/tidepool connect {self.volume}"
            f" --listen 127.0.0.1:{self.port} --cluster hosts.credential",
        )
        until(lambda: sh(f"{self.host.inside} ss -Hltn sport = {self.port}"), 60, "connect to listen")

    def wait(self, cookie, seconds):
        """Gives "ok", "no answer" or the error."""
        stop = time.time() + seconds
        try:
            while not self.nbd.aio_command_completed(cookie):
                if time.time() > stop:
                    return "no answer"
                self.nbd.poll(50)
        except nbd.Error as error:
            return f"error {error.errno}"
        return "ok"

    def begin_write(self, letter, offset=0, size=4096):
        return self.nbd.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(letter.encode() * size)), offset)

    def write(self, letter, offset=0, size=4096, seconds=30):
        return self.wait(self.begin_write(letter, offset, size), seconds)

    def must_write(self, *words):
        (got := self.write(*words)) == "ok" or end(2, "a write gave", got)

    def begin_read(self, offset=0, size=4096):
        buffer = nbd.Buffer(size)
        return self.nbd.aio_pread(buffer, offset), buffer

    def end_read(self, begun, seconds=30):
        """Gives the different bytes that were read, with 0 for a zero, or what `wait` gave."""
        got = self.wait(begun[0], seconds)
        return letters(begun[1].to_bytearray()) if got == "ok" else got

    def read(self, offset=0, size=4096, seconds=30):
        return self.end_read(self.begin_read(offset, size), seconds)


def letters(data):
    return "".join(chr(each or 48) for each in sorted(set(data)))


MACHINES, SERVERS = [], {}


def fleet(servers=3, hosts=1, mkfs=None, room="300M"):
    """Gives the servers, and then the hosts."""
    (W / "images").mkdir()
    (W / "nodes").mkdir()
    sh("for each in /run /dev/shm images nodes; do mount -t tmpfs tmpfs $each || exit; done")
    narrow_loopback("")
    sh(
        "ip link add switch address 02:00:00:00:00:01 up type bridge && ip addr add 127.0.2.2/24 dev switch scope global"
    )
    SERVERS.update({f"s{i}": Server(i, mkfs, room) for i in range(1, servers + 1)})
    MACHINES.extend([*SERVERS.values(), *(Machine(f"h{i}", 100 + i) for i in range(1, hosts + 1))])
    Path("nodes.csv").write_text(
        "node,zone,rack,machine,address\n"
        + "".join(f"n{i},z,r{i % 3 + 1},m{i},127.0.2.2:{7400 + i}\n" for i in range(7))
    )
    Path("servers.csv").write_text(
        "server,zone,rack,supervisor\n" + "".join(f"{n},z,r{n[1:]},{s.address}:7500\n" for n, s in SERVERS.items())
    )
    t("init nodes.csv --max-volumes 1000 --no-wait")
    fleet.nodes = [
        spawn(
            f"n{i}", f"{ROOT}/tidepool node --topology nodes.csv --no-rehearsal --no-api --name n{i} --data nodes/n{i}"
        )
        for i in range(7)
    ]
    t("init nodes.csv --servers servers.csv --timeout 120")
    t("credential issue server --all --days 1 --out .")
    every_volume = "" if "0.8.0" in t("--version") else "--prefix="
    t(f"credential issue reader hosts {every_volume} --days 1 --out .")
    for each in SERVERS.values():
        each.start()
    until(lambda: all("Supervising" in each.log(50) for each in SERVERS.values()), 60, "the agents")
    return MACHINES


def fleet_amid_upgrade(old, **counts):
    """Founds a fleet on that release, and upgrades its nodes, which go first. What is started later has this release."""
    global ROOT
    new, ROOT = ROOT, Path(old)
    machines = fleet(**counts)
    ROOT = new
    for i, node in enumerate(fleet.nodes):
        node.terminate(), node.wait()
        spawn(
            f"n{i}", f"{new}/tidepool node --topology nodes.csv --no-rehearsal --no-api --name n{i} --data nodes/n{i}"
        )
    until(lambda: "epoch" in t("create upgraded s1", False), 90, "the upgraded nodes", 1)
    return machines


def create(volume, size, copies="s1 s2"):
    t(f"create {volume} {copies}")
    t(f"cas {volume} size {size}")
    t(f"cas {volume} writers hosts")


def record(volume):
    """The newest that a server has saved: epoch, primary and secondary."""
    saved = [state["record"] for each in SERVERS.values() if (state := each.state(volume))]
    return max(((int(r["epoch"]), r["primary"], r.get("secondary") or "") for r in saved), default=(0, "", ""))


def pair(volume, after=0, seconds=40):
    """Waits for two copies in an epoch after that one. Gives the epoch, the primary and the secondary."""
    epoch, first, second = until(
        lambda: (r := record(volume))[0] > after and r[2] and r, seconds, f"two copies of {volume}"
    )
    return epoch, SERVERS[first], SERVERS[second]
