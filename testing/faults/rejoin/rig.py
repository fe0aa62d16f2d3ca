"""Real nodes on loop images, with power cuts, snapshots, clones and cuts, and Java clients. Run it through rigs/loops.sh."""
import concurrent.futures
import glob
import itertools
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request

from loops import *

LIB = max(glob.glob(os.getcwd() + "/.tidepool/builds/*/"), key=os.path.getmtime)
ids = itertools.count(1)


class Disk:
    """An ext4 image, and the machine that it is in."""

    def __init__(self, origin=None):
        self.id = next(ids)
        self.image, self.folder, self.marks = (
            W / "images" / f"{self.id}",
            W / "images" / f"d{self.id}",
            f"/dev/shm/m{self.id}",
        )
        self.folder.mkdir()
        if origin:
            sh(
                f"fsfreeze -f {origin.folder}; cp --sparse=always {origin.image} {self.image}; fsfreeze -u {origin.folder}"
            )
        else:
            sh(f"truncate -s 300M {self.image} && mkfs.ext4 -q -b 4096 -I 256 -N 4096 -J size=4 {self.image}")
        self.mount()

    def mount(self):
        sh(f"mount -o loop {self.image} {self.folder}")

    def unmount(self):
        for _ in range(50):
            if not sh(f"umount {self.folder}", False):
                return
            sleep(0.1)
        fail_setup("umount")

    def shut_down(self):
        lose_unsynced(self.folder)

    def unmark(self):
        shutil.rmtree(self.marks, ignore_errors=True)

    def destroy(self):
        self.unmount()
        self.unmark()
        self.image.unlink()


class Cluster(Nodes):
    def __init__(self, count=7, site=lambda i: ("z", f"r{i % 3}"), max_volumes=20000):
        self.nodes = [f"n{i}" for i in range(1, count + 1)]
        self.site = {n: site(int(n[1:])) for n in self.nodes}
        self.ip = {n: f"127.0.1.{n[1:]}" for n in self.nodes}
        self.running = {}
        (W / "images").mkdir()
        sh(f"ip link set lo up && mount -t tmpfs shm /dev/shm && mount -t tmpfs images {W}/images")
        rows = [f"{n},{self.site[n][0]},{self.site[n][1]},m{n},{self.ip[n]}:7400\n" for n in self.nodes]
        (W / "nodes.csv").write_text("node,zone,rack,machine,address\n" + "".join(rows))
        (W / "servers.csv").write_text(
            "server,zone,rack\n" + "".join(f"s{i},{site(i)[0]},{site(i)[1]}\n" for i in (1, 2, 3))
        )
        t("init", W / "nodes.csv", "--max-volumes", max_volumes, "--no-wait", "--tls-names", "127.0.0.0/8")
        self.disk = {n: Disk() for n in self.nodes}
        self.options = []

    def found(self, volumes):
        self.start(self.nodes)
        must("init", W / "nodes.csv", "--servers", W / "servers.csv", "--timeout", 90)
        self.volumes = [f"v{i}" for i in range(1, volumes + 1)]
        (W / "volumes.csv").write_text("volume,primary,secondary\n" + "".join(f"{v},s1,s2\n" for v in self.volumes))
        must("create", "--csv", W / "volumes.csv")
        self.whole(60) or fail_setup(self.status)

    def start(self, nodes):
        for n in nodes:
            if n not in self.running:
                disk = self.disk[n]
                with (W / f"{n}.log").open("a") as log:
                    print(f"=== start on disk {disk.id} at {self.ip[n]}", file=log, flush=True)
                    self.running[n] = subprocess.Popen(
                        [
                            "./tidepool",
                            "node",
                            "--name",
                            n,
                            "--zone",
                            self.site[n][0],
                            "--rack",
                            self.site[n][1],
                            "--machine",
                            "m" + n,
                            "--address",
                            self.ip[n] + ":7400",
                            "--data",
                            disk.folder / "data",
                            "--marks",
                            disk.marks,
                            "--no-rehearsal",
                            *self.options,
                        ],
                        stdout=log,
                        stderr=log,
                        env=dict(os.environ, CACHE_DIRECTORY=f"{W}/state{disk.id}"),
                    )

    def stop(self, nodes):
        self.kill(nodes, signal.SIGTERM)

    def shut_down(self, nodes):
        """The first half of a clean reboot."""
        self.stop(nodes)
        for n in nodes:
            self.disk[n].unmark()

    def cut_power(self, nodes):
        nodes = list(nodes)
        threads = [threading.Thread(target=self.disk[n].shut_down) for n in nodes]
        self.send(nodes, signal.SIGSTOP)
        [each.start() for each in threads]
        [each.join() for each in threads]
        self.kill(nodes)
        for n in nodes:
            self.disk[n].unmount()
            self.disk[n].unmark()
            self.disk[n].mount()

    def swap_disk(self, n, disk=None):
        """Returns the disk that it had."""
        self.kill([n])
        before, self.disk[n] = self.disk[n], disk or Disk()
        return before

    def ready(self, n):
        try:
            return urllib.request.urlopen(f"http://{self.ip[n]}:7400/readyz", timeout=6).status, ""
        except urllib.error.HTTPError as answer:
            return answer.code, answer.read().decode()
        except OSError as fault:
            return 0, repr(fault)

    def await_ready(self, nodes, seconds):
        end = time.time() + seconds
        for n in nodes:
            while self.ready(n)[0] != 200:
                if time.time() > end:
                    return False
                sleep(0.2)
        return True

    def cut(self, *pairs, rules=()):
        """Drops what passes between each pair of lists of nodes or addresses, and ends the earlier cuts."""
        lines = list(rules)
        for one, other in pairs:
            if one and other:
                a, b = ("{" + ",".join(self.ip.get(x, x) for x in side) + "}" for side in (one, other))
                lines += [f"ip saddr {a} ip daddr {b} drop", f"ip saddr {b} ip daddr {a} drop"]
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input="flush ruleset\ntable ip t {\nchain i {\ntype filter hook input priority 0;\n%s\n}\n}\n"
            % "\n".join(lines),
        )

    def log(self, n):
        """Since the last start."""
        return (W / f"{n}.log").read_text(errors="replace").rsplit("=== start", 1)[-1]


class Client:
    """One public Java client, in a process of its own."""

    def __init__(self, ip, site, file=None, timeout_ms=2000):
        self.ip, self.waiting, self.lock = ip, {}, threading.Lock()
        self.p = subprocess.Popen(
            [
                "java",
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                f"-Djffi.boot.library.path={LIB}jni",
                "-cp",
                f"{LIB}tidepool.jar:{W}",
                "Driver",
                file or W / "cluster",
                ip,
                *site,
                "",
                str(timeout_ms),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(W / f"client-{ip}.log", "a"),
            text=True,
        )
        threading.Thread(target=self.listen, daemon=True).start()
        self.do("ping", "")

    def listen(self):
        for line in self.p.stdout:
            f = line.rstrip("\n").split("\t")
            if f[0] == "W":
                self.watched(f)
            elif len(f) == 6:
                self.waiting.pop(f[0]).set_result(f)
            else:
                self.waiting.pop(f[0]).set_result(
                    dict(
                        t0=int(f[1]),
                        t1=int(f[2]),
                        out=f[3],
                        why=f[4],
                        epoch=int(f[5]),
                        primary=f[6],
                        secondary=f[7],
                        values=[x[1:] for x in f[8].split(",")] if f[8] else [],
                    )
                )

    def watched(self, fields):
        pass

    def send(self, *fields):
        future, key = concurrent.futures.Future(), str(next(ids))
        self.waiting[key] = future
        with self.lock:
            print(key, *fields, sep="\t", file=self.p.stdin, flush=True)
        return future

    def do(self, *fields):
        return self.send(*fields).result()

    def all(self, op, volumes, *fields):
        return {v: f.result() for v, f in [(v, self.send(op, v, *fields)) for v in volumes]}

    def insist(self, seconds, op, volumes, *fields):
        """Returns the last answers, and the volumes that gave none."""
        end, answers, left = time.time() + seconds, {}, list(volumes)
        while left:
            answers.update(self.all(op, left, *fields))
            left = [v for v in left if answers[v]["out"] not in ("ok", "refused")]
            if not left or time.time() > end:
                break
            sleep(0.2)
        return answers, left
