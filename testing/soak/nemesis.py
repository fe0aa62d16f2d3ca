"""Rounds of faults. Between two moments at which every cell is whole, at most three disks are destroyed and one is old."""

import json
import os
import random
import signal
import threading
import time
from collections.abc import Callable

from cluster import NODES, RACKS, SERVERS, Cluster
from history import BARRED, History
from workload import AGENTS, REVOKED, Workload

HEALING_SECONDS = 180
RESTORES = ("-ac", "-ac --inplace", "-rlc", "-rlc --inplace", "-a --ignore-times")
# These go by the files' times, which a power cut may lose. They then restore little or nothing.
RESTORES_BY_TIME = ("-a", "-a --inplace")


class Nemesis:
    def __init__(self, cluster: Cluster, history: History, workload: Workload, seed: int) -> None:
        self.cluster, self.history, self.workload = cluster, history, workload
        self.chance = random.Random(f"{seed} faults")
        self._operator = random.Random(f"{seed} operator")
        self._destroyed: dict[str, str] = {}
        self._barred = False

    def play(self, seconds: float) -> None:
        rounds: list[Callable[[], None]] = [
            self._old_disk,
            self._clone,
            self._blackout,
            self._wipes,
            self._drain,
            self._members_apart,
        ]
        rounds += [self._one_node, self._mixed, self._mixed, self._mixed, self._old_disk, self._wipes]
        rounds += [self._bad_disks, self._damaged_disk, self._restored_folder, self._restored_cluster, self._one_rack]
        rounds += [self._late_packets]
        if self.cluster.zones > 1:
            rounds = [self._one_zone, self._mixed, self._drain, self._wipes]
        if wanted := os.environ.get("SOAK_ROUNDS"):
            rounds = [getattr(self, f"_{name}") for name in wanted.split()]
        end = self.history.now() + seconds
        while True:
            for play in self.chance.sample(rounds, len(rounds)):
                if self.history.now() > end:
                    return
                self.history.note(f"round {play.__name__.strip('_')}")
                operator = threading.Thread(target=self._operate)
                operator.start()
                if play == self._restored_cluster:
                    operator.join()  # What it told the copies would be gone with them.
                play()
                self._restore()
                operator.join()
                if not self.await_whole():
                    return

    def await_whole(self) -> bool:
        start = self.history.now()
        while self.history.now() < start + HEALING_SECONDS:
            self._notice_exits()
            done = self.cluster.command("status", "--json")
            status = json.loads(done.stdout or "{}")
            cells = status.get("cells")
            settled = cells and all(
                node["condition"] == "UP" and node["disk"] in ("TRUSTED", "OLD") for node in status["nodes"]
            )
            if settled and cells["total"] == cells["can_lose"][3]:
                self.history.add("whole", seconds=self.history.now() - start, destroyed=self._destroyed)
                self.history.note(f"whole after {self.history.now() - start:.0f} s")
                self._destroyed = {}
                self._require_soon("no list is complete", self._list_is_complete)
                self._require_soon("an agent does not serve", self.workload.agents_serve)
                self.workload.read_back(sorted(self.workload.unanswered))
                return True
            time.sleep(1)
        text = f"not whole after {HEALING_SECONDS} s, with these disks destroyed: {self._destroyed}\n{self.cluster.command('status').stdout}"
        self.history.add("trouble", text=text)
        return False

    def _list_is_complete(self) -> bool:
        return self.cluster.command("list", "--server", REVOKED).returncode == 0

    def _require_soon(self, otherwise: str, holds: Callable[[], bool]) -> None:
        deadline = self.history.now() + 15
        while not holds():
            if self.history.now() > deadline:
                self.history.add("trouble", text=f"every cell is whole at {deadline:.0f} s, but {otherwise}")
                self.history.note(otherwise)
                return
            time.sleep(0.2)

    def _notice_exits(self) -> None:
        for party, process in list(self.cluster.running.items()):
            if process.poll() is not None:
                self.history.add("trouble", text=f"{party} exited by itself with {process.returncode}")
                self.cluster.kill([party])
                self.cluster.start(party)

    def _restore(self) -> None:
        self.cluster.cut([])
        self.cluster.free_disks()
        for party in NODES + AGENTS:
            self.cluster.start(party)
            self.cluster.send(party, signal.SIGCONT)

    def _wait(self, least: float, most: float) -> None:
        time.sleep(self.chance.uniform(least, most))

    def _some(self, least: int, most: int, what: str, among: list[str] = NODES) -> list[str]:
        parties = sorted(self.chance.sample(among, self.chance.randint(least, most)))
        self.history.note(f"  {what}: {' '.join(parties)}")
        return parties

    def _start(self, parties: list[str]) -> None:
        for party in parties:
            self.cluster.start(party)

    def _isolate(self, nodes: list[str]) -> None:
        rest = [party for party in NODES + SERVERS if party not in nodes]
        self.cluster.cut([(nodes, rest, 100), (rest, nodes, 100)])

    def _split(self, fate: str) -> tuple[str, list[str], list[str]]:
        """One node, and two halves that will each be left alone with it: the worst case for a disk that forgets."""
        node, *rest = self.chance.sample(NODES, len(NODES))
        self._destroyed[node] = fate
        self.history.note(f"  {fate}: {node}, first with {' '.join(rest[:4])}")
        return node, rest[:4], rest[4:]

    def _old_disk(self) -> None:
        node, first, second = self._split("rolled back")
        self._isolate(second)
        self._wait(0, 0.6)
        self.cluster.snapshot(node)
        self._wait(1, 5)
        self.cluster.roll_back(node)
        self._isolate(first)
        if self.chance.random() < 0.5:
            self.cluster.lose_power(second)
        self._start(NODES)
        self._wait(10, 14)

    def _damaged_disk(self) -> None:
        node, first, second = self._split("damaged")
        self._isolate(second)
        self._wait(1, 5)
        self._go_down([node])
        self.cluster.damage(node, self.chance)
        self._isolate(first)
        self._start([node])
        self._wait(10, 14)

    def _restored_folder(self) -> None:
        node, first, second = self._split("restored from files")
        self._isolate(second)
        self.cluster.back_up_files(node)
        self._wait(0, 4)
        self._go_down([node])
        self._restore_files([node], RESTORES + RESTORES_BY_TIME)
        self._isolate(first)
        self._start([node])
        self._wait(10, 14)

    def _restored_cluster(self) -> None:
        """Every node boots on a backup of its files, where any grant is a wrong answer. Then the true disks return."""
        for node in NODES:
            self.cluster.back_up_files(node)
        self._wait(2, 4)
        self.cluster.lose_power(NODES)
        for node in NODES:
            self.cluster.snapshot(node)
        self._restore_files(NODES, RESTORES)
        self._start(NODES)
        self._wait(15, 20)
        self.cluster.kill(NODES)
        for node in NODES:
            self.cluster.roll_back(node)

    def _go_down(self, nodes: list[str]) -> None:
        """Only a power cut takes the mark."""
        how = self.chance.choice([self.cluster.kill, self.cluster.lose_power])
        self.history.note(f"  {how.__name__}: {' '.join(nodes)}")
        how(nodes)

    def _restore_files(self, nodes: list[str], among: tuple[str, ...]) -> None:
        options = self.chance.choice(among)
        self.history.note(f"  rsync {options}")
        for node in nodes:
            self.cluster.restore_files(node, options)

    def _bad_disks(self) -> None:
        nodes = self._some(2, 7, "bad disks")
        faults = [self.cluster.fill_disk, self.cluster.hang_disk, self.cluster.fail_disk]
        failed = []
        for node in nodes:
            fault = self.chance.choice(faults)
            self.history.note(f"  {fault.__name__}: {node}")
            fault(node)
            failed += [node] if fault == self.cluster.fail_disk else []
            self._wait(0, 2)
        self._wait(5, 14)
        self.cluster.free_disks()
        self.cluster.lose_power(self.chance.choice([failed, nodes]))

    def _late_packets(self) -> None:
        """Packets arrive seconds late, in any order and some for the second time, at nodes that may have restarted."""
        for _ in range(3):
            self.cluster.cut([(NODES + SERVERS, NODES + SERVERS, 50)])
            packets = self.cluster.hold_packets(1)
            self.cluster.cut([])
            self._go_down(self.chance.sample(NODES, 2))
            self._start(NODES)
            self._wait(0, 6)
            self.history.note(f"  {len(packets)} packets arrive late")
            self.cluster.deliver(random.sample(packets, len(packets)))

    def _clone(self) -> None:
        node, first, second = self._split("cloned")
        self._isolate(second)
        self.cluster.snapshot(node)
        original = self.cluster.start_clone(node)
        self._wait(8, 14)
        self.cluster.end_clone(node, original)
        self._isolate(first)
        self.cluster.send(node, signal.SIGCONT)
        self._wait(8, 10)

    def _blackout(self) -> None:
        self.cluster.lose_power(self._some(9, 9, "power loss"))
        self._start(self._some(5, 9, "boot"))
        self._wait(3, 14)
        if self.chance.random() < 0.5:
            self.cluster.lose_power(self._some(2, 9, "power loss"))

    def _wipes(self) -> None:
        away = self._some(0, 3, "kill")
        self.cluster.kill(away)
        self._wait(2, 6)
        wiped = self._some(2, 3, "wipe", [node for node in NODES if node not in away])
        for node in wiped:
            self._destroyed[node] = "wiped"
            self.cluster.wipe(node)
        self._start(self.chance.choice([wiped, away, NODES]))
        self._wait(5, 9)

    def _drain(self) -> None:
        (node,) = self._some(1, 1, "drain")
        self._insist("drain", node, "--no-wait")
        self._mixed()
        self._restore()
        self._insist("undrain", node)

    def _insist(self, *words: str) -> None:
        deadline = self.history.now() + HEALING_SECONDS
        while (done := self.cluster.command(*words)).returncode:
            if self.history.now() > deadline:
                raise RuntimeError(f"{words}: {done.stdout} {done.stderr}")

    def _harmless(self, what: str, seconds: float) -> None:
        start = self.history.now()
        self.workload.wave(random.Random(self.chance.random()))
        time.sleep(max(0, start + seconds - self.history.now()))
        self.history.add("harmless", what=what, start=start, end=self.history.now())

    def _members_apart(self) -> None:
        self.cluster.cut([(NODES, NODES, 100)])
        self._harmless("no node reaches another", 10)

    def _one_node(self) -> None:
        fault = self.chance.choice(["kill", "pause", "hung disk"])
        (node,) = self._some(1, 1, fault)
        if fault == "kill":
            self.cluster.kill([node])
        elif fault == "pause":
            self.cluster.send(node, signal.SIGSTOP)
        else:
            self.cluster.hang_disk(node)
        self._harmless("one node is down", 14)

    def _one_rack(self) -> None:
        rack = self.chance.choice(RACKS)
        self.history.note(f"  switch dies: {' '.join(rack)}")
        self._isolate(rack)
        self._harmless("one rack is down", 14)

    def _one_zone(self) -> None:
        """A zone is cut off, perhaps without power, and other faults come before it is back."""
        zone = self.chance.choice(RACKS)
        self.history.note(f"  a zone is cut off: {' '.join(zone)}")
        self._isolate(zone)
        self._wait(1, 4)
        if self.chance.random() < 0.5:
            self._go_down(zone)
            self._start(zone)
        self._mixed()

    def _mixed(self) -> None:
        for _ in range(self.chance.randint(4, 7)):
            fault = self.chance.choice(
                ["kill", "stop", "pause", "power loss", "cut", "cut", "agent", "return", "return"]
            )
            if fault == "cut":
                everyone = NODES + SERVERS
                percents = self.chance.choices([100, 100, 60, 20], k=self.chance.randint(1, 3))
                self.cluster.cut(
                    [
                        (self._some(2, 8, f"drop {p}% from", everyone), self._some(2, 8, "to", everyone), p)
                        for p in percents
                    ]
                )
            elif fault == "pause":
                for party in self._some(1, 3, fault, NODES + AGENTS):
                    self.cluster.send(party, signal.SIGSTOP)
            elif fault == "power loss":
                self.cluster.lose_power(self._some(1, 3, fault))
            elif fault == "return":
                self.history.note("  all return")
                self._restore()
            elif fault == "agent":
                self.cluster.kill(self._some(1, 1, "kill", AGENTS))
            else:
                self.cluster.kill(self._some(1, 3, fault), signal.SIGKILL if fault == "kill" else signal.SIGTERM)
            self._wait(1, 4)

    def _operate(self) -> None:
        """Bars, lets in or revokes a server at some moment of the round."""
        time.sleep(self._operator.uniform(0, 8))
        if self._operator.random() < 0.25:
            self._revoke()
            return
        op = "unbar" if self._barred else "bar"
        start = self.history.now()
        self.history.add(op + " sent")
        done = self.cluster.command(op, BARRED)
        code = done.returncode
        self.history.add(op, start=start, code=code)
        self.history.note(f"  {op} exits with {code} {done.stderr.strip()}")
        if code <= 1:
            self._barred = not self._barred

    def _revoke(self) -> None:
        folder = self.cluster.work / f"credentials/{len(self.workload.revoked)}-{self.history.now():.0f}"
        if self.cluster.command("credential", "issue", "server", REVOKED, "--days", 2, "--out", folder).returncode:
            return
        token, credential = (
            self.cluster.command("token", "server", REVOKED, "--days", 2).stdout.strip(),
            folder / f"{REVOKED}.credential",
        )
        before = [
            self.workload.put_as_revoked(self._operator, way, token, credential)["outcome"] for way in ("java", "http")
        ]
        for _ in range(10):
            done = self.cluster.command("credential", "revoke", "server", REVOKED, "--json")
            if done.returncode == 0 and not json.loads(done.stdout)["unreached"]:
                self.history.note(f"  revoked at every node; puts before that were {before}")
                self.workload.revoked.append((token, credential))
                return
