#!/usr/bin/env python3
"""Prints each case of a workload from cases.py: waits, the network's round trips, the census, and who commits in a cut.

usage: report.py WORKLOAD HISTORY PARTS

PARTS is a folder with each machine's *.network.csv, and whatever else `machine` recorded.
"""

import collections
import csv
import json
import pathlib
import sys

MAJORITY = 4


def read(*paths):
    for path in paths:
        with open(path, newline="") as file:
            yield from csv.DictReader(file)


def percentiles(times_us):
    times = sorted(times_us)
    if not times:
        return "none"
    return " ".join(
        f"p{p}={times[min(len(times) - 1, int(len(times) * p / 100))] / 1000:.2f}" for p in (50, 99, 99.9, 100)
    )


def waits(history):
    """The checks at epoch 1 that are refused are those of a rack that has returned."""
    kinds = collections.defaultdict(list)
    for row in history:
        kinds["deposed check" if (row["op"], row["outcome"]) == ("check", "refused") else row["op"]].append(row)
    for kind, rows in sorted(kinds.items()):
        answered = [row for row in rows if row["outcome"] in ("ok", "refused")]
        outcomes = dict(collections.Counter(row["outcome"] for row in rows))
        print(f"{kind} {outcomes}, ms: {percentiles(int(row['end_us']) - int(row['due_us']) for row in answered)}")
        if kind in ("promote", "deposed check", "read"):
            print("  before sending:", percentiles(int(row["start_us"]) - int(row["due_us"]) for row in rows))
            print("  after sending: ", percentiles(int(row["end_us"]) - int(row["start_us"]) for row in answered))
    print("operations redirected:", sum(row["redirects"] != "0" for row in history))


def slices(history):
    """By the five seconds in which an operation was due."""
    rows = collections.defaultdict(list)
    for row in history:
        rows[int(row["due_us"]) // 5_000_000 * 5].append(row)
    for from_s, each in sorted(rows.items()):
        outcomes = dict(collections.Counter(row["outcome"] for row in each))
        print(f"from {from_s} s {outcomes}, ms: {percentiles(int(row['end_us']) - int(row['due_us']) for row in each)}")


def network(pings, history):
    """Of the tenths of a second that have promotes, and of the others."""
    busy = {int(row["due_us"]) // 100_000 for row in history if row["op"] == "promote"}
    times = collections.defaultdict(list)
    for ping in pings:
        if ping["round_trip_us"]:
            when = "with promotes" if int(ping["at_us"]) // 100_000 in busy else "without"
            times[ping["reach"], when].append(int(ping["round_trip_us"]))
    for (reach, when), each in sorted(times.items()):
        print(f"ping ms, {reach}, {when}: {percentiles(each)}")


def census(samples):
    last = None
    for sample in samples:
        short = [
            sample[column] for column in ("healthy_6", "healthy_5", "healthy_4", "healthy_3_or_fewer", "silent_nodes")
        ]
        if short != last:
            print(f"{int(sample['at_us']) / 1e6:.1f} s: cells with 6, 5, 4, fewer, and silent nodes: {' '.join(short)}")
        last = short


def steps(rows):
    kinds = collections.defaultdict(list)
    for row in rows:
        kinds[row["what"]].append(row)
    for kind, each in sorted(kinds.items()):
        failed = [row["machine"] for row in each if row["exit"] != "0"]
        print(f"{kind} on {len(each)} machines, of which {len(failed)} failed", *failed[:10])
        print("  began at, ms:", percentiles(int(row["from_us"]) for row in each))
        print("  took, ms:    ", percentiles(int(row["to_us"]) - int(row["from_us"]) for row in each))


def sampled_cells(parts):
    """A machine of the zone that lost power counts as dead if it recorded no boot."""
    booted = {row["machine"] for row in read(*parts.glob("*.times.csv")) if row["what"] == "boot"}
    tallies = collections.defaultdict(collections.Counter)
    for path in parts.glob("*.json"):
        cell = json.loads(path.read_text() or "{}")
        members = cell.get("members", [])
        dead = any(each["site"]["zone"] == "z2" and each["machine"] not in booted for each in members)
        kind = "no answer" if not members else "a dead member" if dead else "no dead member"
        tallies[int(path.suffixes[-2][1:]), kind][cell.get("slack")] += 1
    for (at_s, kind), tally in sorted(tallies.items()):
        print(f"{at_s} s: sampled cells with {kind}, by how many more members they can lose: {dict(tally)}")


def cuts(case, faults, history, members):
    """A server reaches a node if packets pass both ways. An answer that came only after the heal does not count.

    A write must commit if it reaches a majority of the members from just before its cut, or of those from just after.
    """
    rack = {row["server"]: row["rack"] for row in read(case / "servers.csv")}
    rack |= {row["node"]: row["rack"] for row in read(case / "nodes.csv")}
    for cut, heal in zip(
        [b for a, b in zip([None, *faults], faults) if not a or a["action"] == "heal"],
        [fault for fault in faults if fault["action"] == "heal"],
    ):
        one = {term.removeprefix("rack:") for term in cut["target"].split("|")}
        other = (
            set(rack.values()) - one
            if cut["value"] == "all"
            else {t.removeprefix("rack:") for t in cut["value"].split("|")}
        )

        def talk(a, b):
            return not (rack[a] in one and rack[b] in other or rack[b] in one and rack[a] in other)

        before = [at_ms for at_ms in sorted(members) if at_ms < float(cut["at_ms"])][-1:]
        after = [at_ms for at_ms in sorted(members) if at_ms > float(cut["at_ms"])][:1]
        print("by the members at", *before, *after, "ms")
        pairs, tally, waits = collections.defaultdict(dict), collections.Counter(), []
        for row in history:
            if float(cut["at_ms"]) < int(row["due_us"]) / 1000 < float(heal["at_ms"]):
                committed = row["outcome"] == "ok" and int(row["end_us"]) / 1000 < float(heal["at_ms"]) - 2_000
                cells = [members[at_ms][row["volume"]] for at_ms in before + after]
                reached = [sum(talk(row["server"], node) for node in cell) for cell in cells]
                reaches = any(count >= MAJORITY for count in reached)
                tally[reaches, committed] += 1
                pairs[row["volume"]][row["server"]] = committed
                if committed:
                    waits.append(int(row["end_us"]) - int(row["due_us"]))
                elif reaches:
                    print("not committed:", *row.values(), "in reach:", *reached, "of", *cells)
        connected = [all(copies.values()) for copies in pairs.values() if len(copies) == 2 and talk(*copies)]
        print(
            f"cut at {cut['at_ms']} ms: of {tally[True, True] + tally[True, False]} with a majority, {tally[True, True]} committed;"
            f" of {tally[False, True] + tally[False, False]} without, {tally[False, True]};"
            f" both copies in {sum(connected)} of {len(connected)} connected pairs; {percentiles(waits)}"
        )


def main(workload, history_file, parts):
    history = list(read(history_file))
    pings = list(read(*parts.glob("*.network.csv")))
    health = list(read(*parts.glob("*.health.csv")))
    faults = [event for event in read(workload / "events.csv") if event["action"] in ("cut", "heal")]
    for case in read(workload / "cases.csv"):

        def during(rows, column, per_ms=1000, slack_ms=1):
            return [
                row for row in rows if 0 <= float(row[column]) / per_ms - float(case["from_ms"]) <= length_ms + slack_ms
            ]

        length_ms = float(case["to_ms"]) - float(case["from_ms"])
        print(f"\n{case['case']}, from {case['from_ms']} ms")
        own = during(history, "due_us")
        waits(own)
        if case["case"] in ("power", "zone"):
            slices(own)
        network(during(pings, "at_us"), own)
        census(during(health, "at_us", slack_ms=7_000))
        if case["case"] == "cuts":
            members = {
                1000 * int(path.name.split(".")[0]): {row["volume"]: row["members"].split() for row in read(path)}
                for path in parts.glob("*.cells.csv")
            }
            cuts(workload, during(faults, "at_ms", per_ms=1), own, members)
            if through_agents := list(read(*parts.glob("*.agent.csv"))):
                print("through agents:")
                cuts(workload, during(faults, "at_ms", per_ms=1), through_agents, members)
    steps(read(*parts.glob("*.times.csv")))
    sampled_cells(parts)


if __name__ == "__main__":
    main(*map(pathlib.Path, sys.argv[1:])) if len(sys.argv) == 4 else sys.exit(__doc__)
