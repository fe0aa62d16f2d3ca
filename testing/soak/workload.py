"""The callers: storage servers that fight over volumes, watchers, a lister, a creator, and holders of revoked credentials."""

import itertools
import random
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import NODES, SERVERS, Cluster
from history import ANSWERED, BARRED, DIRECT, Entry, History
from interfaces import INTERFACES, Interfaces

AGENTS = SERVERS[:3]
COPIES = SERVERS[:4]
REVOKED = SERVERS[5]
HOT = [f"hot-{i}" for i in range(60)]
COLD = [f"cold-{i}" for i in range(900)]
REUSED = [f"reused-{i}" for i in range(6)]
WRITES = ("create", "delete", "promote", "attach", "switchover", "put", "cas", "write-both")


class Workload:
    def __init__(self, cluster: Cluster, history: History, seed: int) -> None:
        self.cluster, self.history, self.seed = cluster, history, seed
        self.volumes: list[str] = []
        self.unanswered: set[str] = set()
        self.revoked: list[tuple[str, Path]] = []
        self.granted_through: set[str] = set()
        self.api = Interfaces(cluster.work)
        self._tokens = {s: cluster.require("token", "server", s, "--days", 2) for s in [*COPIES, BARRED]}
        self._tokens["operator"] = cluster.require("token", "operator", "soak")
        self._serials = itertools.count()
        self._records: dict[str, list[Entry]] = {}
        self._values: dict[tuple[str, str], str] = {}
        self._stopping = threading.Event()
        self._threads: list[threading.Thread] = []

    def begin(self) -> None:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda name: self._create(random.Random(f"{self.seed} {name}"), name), HOT + COLD))
        self.cluster.require("create", "for-revoked", REVOKED)
        callers = [(self._use_hot, 0.08)] * 24 + [(self._use_any, 0.1)] * 6 + [(self._reuse_name, 0.2)] * 3
        callers += [(self._watch, 0.05)] * 3 + [(self._create_new, 0.7), (self._list, 6), (self._try_revoked, 0.15)]
        callers += [(self.wave, 25)]
        for number, (step, pause) in enumerate(callers):
            chance = random.Random(f"{self.seed} caller {number}")
            self._threads.append(threading.Thread(target=self._repeat, args=(step, pause, chance), daemon=True))
            self._threads[-1].start()

    def end(self) -> None:
        self._stopping.set()
        for thread in self._threads:
            thread.join()
        self.read_back(self.volumes + REUSED)

    def read_back(self, volumes: list[str]) -> None:
        """Reads the record and keys of each, which must answer."""
        chance = random.Random(self.seed)

        def read(volume: str) -> None:
            reply = self.call(chance, "http", "operator", {"op": "read-both", "volume": volume}, tries=5, seconds=4)
            if reply["outcome"] != "ok" and reply.get("reason") != "no_such_volume":
                self.history.add("lost", volume=volume, reply=reply)
                self.history.note(f"{volume} does not answer")

        with ThreadPoolExecutor(32) as pool:
            list(pool.map(read, volumes))

    def agents_serve(self) -> bool:
        read = {"op": "read", "volume": "for-revoked"}
        return all(
            send(agent, read, {}, 4)["outcome"] == "ok" for agent in AGENTS for send in (self.api.http, self.api.grpc)
        )

    def wave(self, chance: random.Random) -> None:
        """Many volumes fail over at once, as when a rack dies, and then get secondaries again."""
        volumes = chance.sample(COLD, 200)
        for op in ("promote", "attach"):
            with ThreadPoolExecutor(100) as pool:
                chances = [random.Random(chance.random()) for _ in volumes]
                list(pool.map(self._use, chances, volumes, itertools.repeat(op), itertools.repeat(DIRECT)))

    def call(
        self, chance: random.Random, interface: str, caller: str, call: Entry, tries: int = 1, seconds: float = 4
    ) -> Entry:
        """Records one operation. All its tries have one key, and some are sent again after they were answered."""
        keyed = interface != "java" and call["op"] in WRITES and (call["op"] != "promote" or chance.random() < 0.4)
        headers = {"Idempotency-Key": f"{time.time():.4f}-{next(self._serials)}"} if keyed else {}
        if call["op"] in WRITES and not keyed:
            tries = 1
        start, doubtful = self.history.now(), False
        for attempt in range(tries):
            seconds = max(seconds, 4) if attempt else seconds
            reply = self._try(chance, interface, caller, call, headers, seconds)
            if reply["outcome"] in ANSWERED or (reply["outcome"], reply.get("reason")) == (
                "not_applied",
                "no_such_volume",
            ):
                break
            doubtful |= reply["outcome"] == "unknown"
            reply = reply | {"outcome": "unknown" if doubtful else "not_applied"}
        end = self.history.now()
        self._learn(call, reply)
        if (call["op"], reply["outcome"]) == ("promote", "ok"):
            self.granted_through.add(interface)
        again = None
        if keyed and reply["outcome"] in ANSWERED and chance.random() < 0.15:
            time.sleep(chance.choice([0, 0.05, 0.3, 1]))
            sent = self.history.now()
            again = self._try(chance, interface, caller, call, headers, 4) | {"start": sent, "end": self.history.now()}
        self.history.add(
            "call",
            interface=interface,
            caller=caller,
            call=call,
            start=start,
            end=end,
            reply=reply,
            again=again,
            keyed=keyed,
            retried=doubtful,
            seconds=seconds,
        )
        return reply

    def _try(
        self, chance: random.Random, interface: str, caller: str, call: Entry, headers: dict[str, str], seconds: float
    ) -> Entry:
        if interface == "java":
            return self.api.java(self.cluster.work / f"credentials/{caller}.credential", caller, call)
        send = self.api.grpc if interface.endswith("grpc") else self.api.http
        if interface.startswith("agent"):
            return send(caller, call, headers, seconds)
        return send(chance.choice(NODES), call, headers | {"Authorization": f"Bearer {self._tokens[caller]}"}, seconds)

    def _learn(self, call: Entry, reply: Entry) -> None:
        if reply["outcome"] in ANSWERED or reply.get("reason") == "no_such_volume":
            self.unanswered.discard(call["volume"])
        else:
            self.unanswered.add(call["volume"])
        if record := reply.get("record"):
            known = self._records.get(call["volume"], [])
            if not known or known[-1]["epoch"] < record["epoch"]:
                self._records[call["volume"]] = [*known[-2:], record]
        for key, value in zip([call["key"]] if call["op"] == "get" else "ab", reply.get("values") or [], strict=False):
            self._values[call["volume"], key] = value
        if reply["outcome"] == "ok" and "value" in call:
            for key in "ab" if call["op"] == "write-both" else call["key"]:
                self._values[call["volume"], key] = call["value"]

    def _repeat(self, step: Callable[[random.Random], object], pause: float, chance: random.Random) -> None:
        try:
            while not self._stopping.wait(chance.uniform(0, 2 * pause)):
                step(chance)
        except Exception:
            self.history.add("trouble", text=traceback.format_exc())

    def _create(self, chance: random.Random, volume: str) -> None:
        primary, secondary = chance.sample(self._servers_of(volume), 2)
        call = {"op": "create", "volume": volume, "primary": primary, "secondary": secondary}
        reply = self.call(chance, chance.choice(["http", "grpc"]), "operator", call, tries=3, seconds=8)
        if volume not in REUSED and reply["outcome"] != "not_applied":
            self.volumes.append(volume)
            self._use(chance, volume, "put")

    @staticmethod
    def _servers_of(volume: str) -> list[str]:
        return [*COPIES, BARRED] if volume.endswith(("1", "6", "7")) and volume not in REUSED else COPIES

    def _use(
        self, chance: random.Random, volume: str, op: str | None = None, ways: tuple[str, ...] = INTERFACES
    ) -> None:
        known = self._records.get(volume) or [{"epoch": 1, "primary": COPIES[0]}]
        record = known[-1] if op or chance.random() < 0.85 else chance.choice(known)
        weights = {"read": 2, "get": 2, "read-both": 2, "check": 1, "put": 3, "cas": 2, "write-both": 2, "promote": 3}
        weights |= {"switchover": 1, "attach": 1} if record.get("secondary") else {"attach": 6}
        op = op or chance.choices(list(weights), list(weights.values()))[0]
        server = record["primary"]
        if op == "promote" and record.get("secondary") and chance.random() < 0.65:
            server = record["secondary"]
        if server not in self._tokens:
            server = BARRED
        key = chance.choice("ab")
        fields = {
            "server": server,
            "epoch": record["epoch"],
            "key": key,
            "secondary": chance.choice([s for s in self._servers_of(volume) if s != server]),
            "value": f"{next(self._serials)}" + "." * chance.choice([0, 0, 0, 0, 0, 0, 200, 1500]),
            "expected": self._values.get((volume, key), ""),
        }
        claim, swap = ("server", "epoch"), ("server", "key", "expected", "value")
        names = {
            "read": (),
            "read-both": (),
            "get": ("key",),
            "put": (*claim, "key", "value"),
            "cas": swap,
            "write-both": swap,
        }
        call = {"op": op, "volume": volume} | {
            name: fields[name] for name in (names | {"attach": (*claim, "secondary")}).get(op, claim)
        }
        interface = chance.choice([i for i in ways if server in AGENTS or not i.startswith("agent")])
        hasty = interface != "java" and chance.random() < 0.04
        self.call(
            chance, interface, server, call, chance.choice([1, 2, 3]), chance.uniform(0.002, 0.01) if hasty else 4
        )

    def _use_hot(self, chance: random.Random) -> None:
        self._use(chance, HOT[int(len(HOT) * chance.random() ** 2)])

    def _use_any(self, chance: random.Random) -> None:
        self._use(chance, chance.choice(self.volumes))

    def _create_new(self, chance: random.Random) -> None:
        self._create(chance, f"new-{next(self._serials)}")

    def _reuse_name(self, chance: random.Random) -> None:
        volume, draw = chance.choice(REUSED), chance.random()
        if draw < 0.2:
            self._create(chance, volume)
        elif draw < 0.3:
            self.call(chance, chance.choice(["http", "grpc"]), "operator", {"op": "delete", "volume": volume}, tries=2)
        else:
            self._use(chance, volume)

    def _watch(self, chance: random.Random) -> None:
        volume = chance.choice(HOT[:10])
        call = {"op": "watch", "volume": volume, "epoch": self._records[volume][-1]["epoch"]}
        self.call(chance, chance.choice(INTERFACES[1:]), chance.choice(AGENTS), call)

    def _list(self, chance: random.Random) -> None:
        server, volumes, start = chance.choice([*COPIES, BARRED]), list(self.volumes), self.history.now()
        call, entries = {"op": "list", "server": server}, []
        while (page := self._try(chance, "http", "operator", call, {}, 10))["outcome"] == "ok" and page["complete"]:
            entries += page.get("volumes", [])
            if "next" not in page:
                self.history.add(
                    "list", server=server, start=start, end=self.history.now(), entries=entries, among=volumes
                )
                return
            call["after"] = page["next"]

    def _try_revoked(self, chance: random.Random) -> None:
        if self.revoked:
            token, credential = chance.choice(self.revoked[-2:])
            interface = chance.choice(["java", "http", "grpc"])
            self.history.add(
                "revoked", interface=interface, reply=self.put_as_revoked(chance, interface, token, credential)
            )

    def put_as_revoked(self, chance: random.Random, interface: str, token: str, credential: Path) -> Entry:
        call = {"op": "put", "volume": "for-revoked", "server": REVOKED, "epoch": 1, "key": "a", "value": "x"}
        if interface == "java":
            return self.api.java(credential, REVOKED, call)
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": f"{time.time():.4f}-{next(self._serials)}"}
        return (self.api.grpc if interface == "grpc" else self.api.http)(chance.choice(NODES), call, headers, 4)
