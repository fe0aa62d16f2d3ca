"""Usage: judge.py HISTORY. Checks a soak's record against the promises, and exits with 0 only if all were kept."""

import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from history import ANSWERED, BARRED, DIRECT, Entry
from model import Operation, Record, first_unexplained, record_of

READS = ("read", "get", "read-both", "check", "watch")
# A node that was away during an `unbar` goes on refusing the server until it hears of it, soon after all is whole.
UNBAR_SPREADS_SECONDS = 5


class Judge:
    def __init__(self, entries: list[Entry]) -> None:
        self.of: defaultdict[str, list[Entry]] = defaultdict(list)
        for entry in entries:
            self.of[entry["kind"]].append(entry)
        self.calls = self.of["call"]
        unbars = [entry for entry in self.of["unbar"] if entry["code"] == 0]
        self._maybe_barred = [
            (bar["at"], self._next(self._next(bar["at"], unbars), self.of["whole"]) + UNBAR_SPREADS_SECONDS)
            for bar in self.of["bar sent"]
        ]

    def checks(self) -> dict[str, Iterator[str]]:
        return {
            "Every volume's calls and lists are linearizable, and no acknowledged write is lost": self.order(),
            "An epoch has one record": self.epochs(),
            "A watch shows only granted records, and a later call never shows an earlier one": self.watches(),
            "A retried grant gets its first answer, and a retried refusal is refused": self.retries(),
            "A barred server is granted nothing": self.bars(),
            "A revoked credential or token is granted nothing": (
                brief(e) for e in self.of["revoked"] if e["reply"]["outcome"] == "ok"
            ),
            "Java clients and agents are answered while one node or rack is down, or no node reaches another": self.stalls(),
            "Every volume answers once all cells are whole": (brief(entry) for entry in self.of["lost"]),
            "The cluster heals by itself, and no program fails": self.troubles(),
        }

    def order(self) -> Iterator[str]:
        first_bar = self._next(0, self.of["bar sent"])
        for volume, operations in self._operations().items():
            if found := first_unexplained(operations, first_bar):
                operation, states = found
                yield f"{volume}: {brief(vars(operation))} fits none of {brief(states[:4])}"

    def epochs(self) -> Iterator[str]:
        records: dict[tuple[str, int], Record] = {}
        for entry in self.calls:
            for record in (record_of(entry["reply"]), record_of(entry.get("again"))):
                if record and (other := records.setdefault((entry["call"]["volume"], record[0]), record)) != record:
                    yield f"{brief(entry)} against {other}"

    def watches(self) -> Iterator[str]:
        by_volume: dict[str, list[tuple[float, bool, int, Entry]]] = defaultdict(list)
        for entry in self.calls:
            if record := record_of(entry["reply"]):
                by_volume[entry["call"]["volume"]] += [
                    (entry["start"], False, record[0], entry),
                    (entry["end"], True, record[0], entry),
                ]
        for events in by_volume.values():
            skipped = {
                epoch - 1
                for _, _, epoch, e in events
                if e["call"]["op"] == "switchover" and e["reply"]["outcome"] == "ok"
            }
            shown = 0
            for _, ends, epoch, entry in sorted(events, key=lambda event: event[:2]):
                if entry["call"]["op"] != "watch":
                    if not ends and epoch < shown:
                        yield f"{brief(entry)} after a watch showed epoch {shown}"
                elif ends:
                    shown = max(shown, epoch)
                    if epoch <= entry["call"]["epoch"] or epoch in skipped:
                        yield brief(entry)

    def retries(self) -> Iterator[str]:
        for entry in self.calls:
            first, again = entry["reply"], entry.get("again")
            if again and again["outcome"] in ANSWERED:
                earlier, later = record_of(first), record_of(again)
                same = (earlier, first.get("values")) == (later, again.get("values"))
                # `order` checks that what such a retry shows is current.
                renewed = first["outcome"] == "refused" and earlier and later and later[0] >= earlier[0]
                if first["outcome"] != again["outcome"] or not (same or renewed):
                    yield brief(entry)

    def bars(self) -> Iterator[str]:
        spans = [
            (bar["at"], self._next(bar["at"], self.of["unbar sent"])) for bar in self.of["bar"] if bar["code"] <= 1
        ]
        for entry in self.calls:
            record = record_of(entry["reply"])
            named = record and BARRED in record[1:] and entry["call"]["op"] != "watch"
            if named and any(start < entry["start"] and entry["end"] < end for start, end in spans):
                yield brief(entry)

    def stalls(self) -> Iterator[str]:
        for entry in self.calls:
            direct = entry["interface"] in DIRECT and entry["call"]["volume"].startswith(("hot-", "cold-"))
            answered = entry["reply"]["outcome"] in ANSWERED or entry["reply"].get("reason") == "forbidden"
            # A barred server's promote ends at once. It is not refused if it has a key, or its takeover may be on the way.
            answered |= (
                self._during_bar(entry)
                and (entry["call"]["op"], entry["call"].get("server")) == ("promote", BARRED)
                and entry["reply"].get("reason") in (("forgotten", "barred") if entry.get("keyed") else ("forgotten",))
            )
            if direct and entry["seconds"] >= 1 and not answered and entry["call"]["op"] != "watch":
                spans = (
                    span
                    for span in self.of["harmless"]
                    if span["start"] < entry["start"] and entry["end"] < span["end"]
                )
                yield from (f"{span['what']}: {brief(entry)}" for span in spans)

    def troubles(self) -> Iterator[str]:
        yield from (entry["text"] for entry in self.of["trouble"])
        yield from (brief(entry) for entry in self.calls if entry["reply"].get("reason") in ("hung", "internal"))
        if not self.of["finished"]:
            yield "the soak did not finish"

    def _operations(self) -> dict[str, list[Operation]]:
        volumes = defaultdict(list)
        for entry in self.calls:
            call, reply, start, end = entry["call"], entry["reply"], entry["start"], entry["end"]
            known = reply["outcome"] in ANSWERED or (
                reply["outcome"] == "not_applied" and reply.get("reason") in ("no_such_volume", "forbidden")
            )
            if call["op"] == "watch":
                # It may be late, so it is a read that could have been made at any earlier time.
                if record_of(reply):
                    volumes[call["volume"]].append(
                        Operation(call | {"op": "read"}, start - 30, end, reply, entry["interface"])
                    )
            elif self._refused_before_its_server_took_over(entry):
                shown = {"outcome": "ok", "record": reply["record"]}
                volumes[call["volume"]] += [
                    Operation(call, start, end, reply, entry["interface"], record_is_later=True),
                    Operation({"op": "read"}, start, end, shown, entry["interface"]),
                ]
            elif known or (reply["outcome"] == "unknown" and call["op"] not in READS):
                volumes[call["volume"]].append(
                    Operation(call, start, end, reply if known else None, entry["interface"], self._during_bar(entry))
                )
                if not known and reply.get("reason") == "forbidden":
                    # A later try may apply it, but this one must have found its server without a copy.
                    volumes[call["volume"]].append(Operation(call, start, end, reply, entry["interface"]))
            if (again := entry.get("again")) and again["outcome"] == "refused" and record_of(again):
                # It shows the current record. Its values are current too, unless it repeats the first answer whole.
                repeats = (record_of(again), again.get("values")) == (record_of(reply), reply.get("values"))
                read = {"op": "read-both" if call["op"].endswith("-both") and not repeats else "read"}
                shown = {"outcome": "ok", "record": again["record"], "values": None if repeats else again.get("values")}
                volumes[call["volume"]].append(Operation(read, again["start"], again["end"], shown, entry["interface"]))
        for page in self.of["list"]:
            listed = {entry["volume"]: entry for entry in page["entries"]}
            for volume in page["among"]:
                call = {"op": "read" if volume in listed else "unlisted", "server": page["server"]}
                if volume not in listed or "record" in listed[volume]:
                    volumes[volume].append(
                        Operation(call, page["start"], page["end"], {"outcome": "ok", **listed.get(volume, {})}, "list")
                    )
        finished = [entry for entry in self.of["unbar"] if entry["code"] == 0]
        for operations in volumes.values():
            for sent in self.of["unbar sent"]:
                operations.append(Operation({"op": "unbar"}, sent["at"], self._next(sent["at"], finished), None))
        return volumes

    @staticmethod
    def _refused_before_its_server_took_over(entry: Entry) -> bool:
        """Whether the answer may join an unanswered try's refusal, of a write with no epoch, to a record that allows it."""
        call, record = entry["call"], record_of(entry["reply"])
        retried = entry.get("retried", False) and entry["reply"]["outcome"] == "refused"
        return bool(retried and call["op"] == "cas" and record and record[1] == call["server"])

    def _during_bar(self, call: Entry) -> bool:
        return any(since < call["end"] and call["start"] < until for since, until in self._maybe_barred)

    @staticmethod
    def _next(after: float, entries: list[Entry]) -> float:
        return min((entry["at"] for entry in entries if entry["at"] > after), default=math.inf)

    def summary(self) -> Iterator[str]:
        outcomes = Counter((entry["interface"], entry["reply"]["outcome"]) for entry in self.calls)
        for interface in sorted({interface for interface, _ in outcomes}):
            yield f"{interface}: " + ", ".join(
                f"{outcomes[interface, o]} {o}" for o in (*ANSWERED, "not_applied", "unknown")
            )
        yield f"{sum(bool(entry.get('again')) for entry in self.calls)} answered writes sent again, {len(self.of['list'])} complete lists"
        yield f"{sum(bar['code'] <= 1 for bar in self.of['bar'])} bars held, {len(self.of['revoked'])} calls with revoked credentials"
        fates = Counter(fate for entry in self.of["whole"] for fate in entry["destroyed"].values())
        longest = max((entry["seconds"] for entry in self.of["whole"]), default=0)
        most = max((len(entry["destroyed"]) for entry in self.of["whole"]), default=0)
        yield f"Disks destroyed: {dict(fates)}, at most {most} in a round. No loss is excused."
        yield f"Whole {len(self.of['whole'])} times, at most {longest:.0f} s after the faults ended"


def brief(value: Any) -> str:
    return json.dumps(value).replace("." * 100, "")


def main(path: str) -> int:
    with open(path) as lines:
        judge = Judge([json.loads(line) for line in lines if line.endswith("\n")])
    print("\n".join(judge.summary()))
    broken = 0
    for promise, check in judge.checks().items():
        findings = list(check)
        broken += bool(findings)
        print(f"BROKEN {len(findings)} times: {promise}" if findings else f"kept: {promise}", flush=True)
        for finding in findings[:5]:
            print("    " + finding)
    print(f"VERDICT: {'FAIL' if broken else 'PASS'}, on {len(judge.calls)} calls in {path}")
    return int(broken > 0)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
