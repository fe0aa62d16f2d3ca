"""Real nodes, each on a loop image of its own, with power cuts, a load and a checker. Run it through rigs/loops.sh."""
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import uuid

from loops import *


class Cluster(Nodes):
    def __init__(self, count=7, mkfs="mkfs.ext4 -q -b 4096 -I 256 -N 4096 -J size=8", options="", size="400M", zones=1):
        self.nodes = [f"n{i}" for i in range(1, count + 1)]
        self.running, self.mkfs, self.options, self.size = {}, mkfs, options, size
        self.seen = dict.fromkeys(self.nodes, 0)
        (W / "images").mkdir()
        sh(f"ip link set lo up && mount -t tmpfs shm /dev/shm && mount -t tmpfs images {W}/images")
        rows = [f"{n},z{i % zones},r{i % 3},m{i},{self.address(n)}:7400\n" for i, n in enumerate(self.nodes)]
        (W / "nodes.csv").write_text("node,zone,rack,machine,address\n" + "".join(rows))
        (W / "servers.csv").write_text(
            "server,zone,rack\n" + "".join(f"s{i + 1},z{i % zones},r{i}\n" for i in range(3))
        )
        t("init", W / "nodes.csv", "--max-volumes", 20000, "--no-wait")
        for n in self.nodes:
            (W / n).mkdir()
            if mkfs:
                sh(f"truncate -s {size} {W}/images/{n} && {mkfs} {W}/images/{n}")
                self.mount(n)

    def address(self, n):
        return f"127.0.1.{n[1:]}"

    def data(self, n):
        return W / n / "data"

    def found(self, volumes):
        self.start(self.nodes)
        code, out = t("init", W / "nodes.csv", "--servers", W / "servers.csv", "--timeout", 120)
        code and fail_setup(out)
        self.volumes = [f"v{i}" for i in range(1, volumes + 1)]
        (W / "volumes.csv").write_text("volume,primary,secondary\n" + "".join(f"{v},s1,s2\n" for v in self.volumes))
        code, out = t("create", "--csv", W / "volumes.csv")
        code and fail_setup(out)
        self.token = subprocess.run(
            ["./tidepool", "token", "operator", "me"], capture_output=True, text=True
        ).stdout.strip()
        self.whole(60) or fail_setup(self.status)
        time.sleep(5)
        self.news()

    def mount(self, n):
        sh(f"mount -o loop{self.options} {W}/images/{n} {W}/{n}")

    def start(self, nodes, wrap=(), options=()):
        for n in nodes:
            if n not in self.running:
                with (W / f"{n}.log").open("ab") as log:
                    self.running[n] = subprocess.Popen(
                        [
                            *wrap,
                            "./tidepool",
                            "node",
                            "--name",
                            n,
                            "--topology",
                            W / "nodes.csv",
                            "--data",
                            self.data(n),
                            "--marks",
                            f"/dev/shm/{n}-marks",
                            "--no-rehearsal",
                            *options,
                        ],
                        stdout=log,
                        stderr=log,
                    )

    def drop_marks(self, nodes):
        for n in nodes:
            shutil.rmtree(f"/dev/shm/{n}-marks", ignore_errors=True)

    def stop_disk(self, n):
        lose_unsynced(W / n)

    def cut_power(self, nodes, marks=True, fsck=False):
        nodes = list(nodes)
        if os.environ.get("BY_COPY"):
            # Keeps just the blocks that the device holds, for file systems that have no such ioctl.
            self.send(nodes, signal.SIGSTOP)
            for n in nodes:
                stat = Path("/sys/block", sh(f"findmnt -no SOURCE {W}/{n}").strip()[5:], "stat")
                while True:
                    before = stat.read_text().split()[4:7]
                    sh(f"cp --sparse=always {W}/images/{n} {W}/images/{n}.cut")
                    if stat.read_text().split()[4:7] == before:
                        break
        else:
            threads = [threading.Thread(target=self.stop_disk, args=(n,)) for n in nodes]
            [each.start() for each in threads]
            [each.join() for each in threads]
        self.kill(nodes)
        for n in nodes:
            for _ in range(50):
                if not sh(f"umount {W}/{n}", False):
                    break
                time.sleep(0.1)
            if os.environ.get("BY_COPY"):
                os.rename(f"{W}/images/{n}.cut", f"{W}/images/{n}")
        if marks:
            self.drop_marks(nodes)
        time.sleep(0.5)
        for n in nodes:
            if fsck:
                sh(f"e2fsck -fy {W}/images/{n} >>{W}/fsck.log", False)
            self.mount(n)

    def news(self):
        """The new lines of each node's log."""
        lines = {}
        for n in self.nodes:
            with (W / f"{n}.log").open(errors="replace") as log:
                log.seek(self.seen[n])
                lines[n] = log.read().splitlines()
                self.seen[n] = log.tell()
        return lines

    def alarms(self):
        words = ("was copied", "set aside", "disk is old", "halts", "Exception", "is a copy", "A bug", "disagree")
        return [f"{n}: {line}" for n, lines in self.news().items() for line in lines if any(w in line for w in words)]

    def call(self, name, body, n=None, ms=3000):
        try:
            n = n or random.choice(list(self.running))
            link = http.client.HTTPConnection(self.address(n), 7400, timeout=ms / 1000 + 1)
            headers = {
                "Authorization": "Bearer " + self.token,
                "Content-Type": "application/json",
                "Tidepool-Timeout-Ms": str(ms),
            }
            if name not in ("get", "read", "promote", "create"):
                headers["Idempotency-Key"] = f"{time.time():.6f}-{uuid.uuid4().hex[:12]}"
            link.request("POST", "/v1/" + name, json.dumps(body), headers)
            with contextlib.closing(link):
                return json.loads(link.getresponse().read())
        except (OSError, IndexError, ValueError, http.client.HTTPException) as problem:
            return {"outcome": "unknown", "reason": repr(problem)}


class Load:
    """Each volume has a chain of compare-and-sets with unique values. Every answer must fit the chain."""

    def __init__(self, cluster, threads=6, pad=3000, pause=0.0):
        self.c, self.pad, self.pause, self.on, self.acked, self.unsure, self.wrong = cluster, pad, pause, True, 0, 0, []
        self.known = dict.fromkeys(cluster.volumes, "")
        self.maybe = {v: set() for v in cluster.volumes}
        self.threads = [
            threading.Thread(target=self.run, args=(cluster.volumes[i::threads],), daemon=True) for i in range(threads)
        ]
        [each.start() for each in self.threads]

    def run(self, volumes):
        while self.on:
            self.step(random.choice(volumes))
            time.sleep(self.pause)

    def step(self, v):
        new = uuid.uuid4().hex[:12]
        answer = self.c.call(
            "transact",
            {
                "volume": v,
                "reads": ["k"],
                "expect": [{"key": "k", "value": self.known[v]}],
                "writes": [{"key": "k", "value": new}, {"key": "pad", "value": "x" * random.randint(1, self.pad)}],
            },
        )
        if answer["outcome"] == "ok":
            self.known[v], self.maybe[v] = new, set()
            self.acked += 1
        elif answer["outcome"] == "refused":
            self.settle(v)
        else:
            if answer.get("reason") in ("no_such_volume", "bad_input"):
                self.wrong.append((v, answer))
            if answer["outcome"] == "unknown":
                self.maybe[v].add(new)
            self.unsure += 1
            time.sleep(0.2)

    def settle(self, v):
        answer = self.c.call("get", {"volume": v, "key": "k"})
        if answer["outcome"] != "ok":
            return False
        value = answer["values"][0]
        if value != self.known[v]:
            if value not in self.maybe[v]:
                self.wrong.append((v, self.known[v], answer))
            self.known[v], self.maybe[v] = value, set()
        return True

    def finish(self):
        """Returns the volumes that cannot be read."""
        self.on = False
        [each.join() for each in self.threads]
        return [v for v in self.known if not (self.settle(v) or self.settle(v))]
