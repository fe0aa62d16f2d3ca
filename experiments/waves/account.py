#!/usr/bin/env python3
"""Plays a workload once, and accounts for its largest wave: who ran, who waited for a core, and what the JVMs did.

It exits with 1 if the history is wrong. Nothing is sampled but the kernel's own counts, so it needs no privileges.
"""
import argparse
import collections
import contextlib
import csv
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from profile import Row, describe, kind_of, quantile, waits, waves_of

SAMPLE_EVERY_S = 0.025

# A replay collects its garbage, and starts its clock this much later.
LEAD_S = 0.2

# For each kind and thread: seconds on a core, and seconds of waiting for one.
Usage = dict[tuple[str, int], tuple[float, float]]
Counts = collections.Counter[str]
Sample = tuple[float, Usage, Counts, Counts]


def log_option(what: str, file: Path) -> str:
    return f" -Xlog:{what}:file={file}:timenanos:filecount=0"


def log_of(file: Path) -> list[tuple[float, str]]:
    return [(int(at) / 1e9, text) for at, text in re.findall(r"^\[(\d+)ns\] (.*)$", file.read_text(), re.MULTILINE)]


def open_threads(replay: int) -> dict[tuple[str, int], int]:
    nodes = set(map(int, subprocess.check_output(["pgrep", "-x", "java", "-P", str(replay)]).split()))
    threads = {}
    for pid in nodes | {replay}:
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
                kind = kind_of((task / "comm").read_text().strip(), pid, replay, nodes)
                threads[kind, int(task.name)] = os.open(task / "schedstat", os.O_RDONLY)
    return threads


def usage_of(threads: dict[tuple[str, int], int]) -> Usage:
    usage = {}
    for thread, file in threads.items():
        try:
            ran, waited, _ = os.pread(file, 80, 0).split()
        except ProcessLookupError:
            continue
        usage[thread] = int(ran) / 1e9, int(waited) / 1e9
    return usage


def host_counts() -> Counts:
    udp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Udp:")][1]
    counts = Counts(datagrams=int(udp[4]), dropped=int(udp[3]))
    for disk in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        counts.update(flushes=int(disk[18]), writes=int(disk[7]), write_ms=int(disk[10]))
    return counts


def core_seconds() -> Counts:
    """In hundredths. Stolen ones are those for which the host ran another tenant."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return Counts(idle=ticks[3] + ticks[4], stolen=ticks[7])


def print_timeline(samples: list[Sample]) -> None:
    """How many threads ran and waited for a core between two samples, and how many cores were idle or stolen."""
    steps = []
    for before, after in zip(samples, samples[1:]):
        seconds = after[0] - before[0]
        ran, waited = (sum(used[i] - before[1][thread][i] for thread, used in after[1].items()) for i in (0, 1))
        idle, stolen = ((after[3][what] - before[3][what]) / 100 for what in ("idle", "stolen"))
        steps.append("/".join(f"{total / seconds:.0f}" for total in (ran, waited, idle, stolen)))
    print(" ran/waited/idle/stolen:", *steps[:14])


def print_cores(before: Usage, after: Usage, seconds: float, promotes: int) -> None:
    kinds = collections.defaultdict(list)
    for thread, (ran, waited) in after.items():
        kinds[thread[0]].append((ran - before[thread][0], waited - before[thread][1]))
    totals = {kind: sum(ran for ran, _ in threads) for kind, threads in kinds.items()}
    total = sum(totals.values())
    print(f" {seconds * 1e3:.0f} ms, {total / seconds:.1f} cores, {total * 1e6 / promotes:.0f} us a promote")
    for kind in sorted(totals, key=lambda each: -totals[each]):
        if totals[kind] >= total / 100:
            busiest = (f"{ran * 1e3:.0f}+{waited * 1e3:.0f}" for ran, waited in sorted(kinds[kind])[::-5][:5])
            print(f"  {kind} {totals[kind] * 1e6 / promotes:.0f} us; ran+waited", *busiest)


def print_jvms(logs: list[Path], start: float, end: float, names: int) -> None:
    events: dict[str, Counts] = {kind: Counts() for kind in ("compiled", "deoptimized", "loaded")}
    pauses = []
    for text in (text for log in logs for at, text in log_of(log) if start <= at <= end):
        if pause := re.search(r"Total: (\d+) ns", text):
            pauses.append(int(pause[1]) / 1e6)
        elif loaded := re.match(r"\S*\.(\w+)\S* source:", text):
            events["loaded"][loaded[1]] += 1
        elif method := re.search(r"(\d) +\S*\.(\w+)\S*::", text):
            if "made " not in text:
                events["compiled"][method[2]] += 1
            elif "made not entrant" in text and method[1] in "14":  # The other tiers are meant to be replaced.
                events["deoptimized"][method[2]] += 1
    print(f" a node paused for {sum(pauses) / len(logs):.0f} ms; the longest pause {quantile(pauses, 1):.0f}")
    for kind, classes in events.items():
        most = (f"{name} {count}" for name, count in classes.most_common(names))
        print(f" a node {kind} {classes.total() / len(logs):.1f}; all:", *most)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--names", type=int, default=12, help="how many classes to name")
    options = parser.parse_args()
    launcher = options.checkout.resolve() / "tidepool"
    with open(options.workload / "events.csv") as events:
        due = [float(r["at_ms"]) for r in csv.DictReader(events) if r["action"] == "promote"]
    wave_at = int(max(waves_of([{"due_us": str(int(ms * 1e3))} for ms in due]), key=len)[0]["due_us"]) / 1e6
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        history, own_log = folder / "history.csv", folder / "replay.log"
        environment = collections.defaultdict(str, os.environ)
        environment["TIDEPOOL_JAVA_OPTS"] += log_option("gc", own_log)
        environment["TIDEPOOL_NODE_JAVA_OPTS"] += log_option(
            "jit+compilation=debug,class+load,safepoint", folder / "%p.jvm"
        )
        replay = subprocess.Popen(
            [launcher, "replay", options.workload, "--history", history, "--scratch", folder],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
            env=environment,
        )
        notes = []
        while not notes or (notes[-1] and "playing " not in notes[-1]):
            notes.append(replay.stderr.readline())
        if not notes[-1]:
            sys.exit("".join(notes))
        while not (collected := [at for at, text in log_of(own_log) if "Full (System.gc())" in text]):
            time.sleep(SAMPLE_EVERY_S)
        start = collected[-1] + LEAD_S + wave_at
        time.sleep(max(0, start - 0.5 - time.monotonic()))
        threads = open_threads(replay.pid)
        samples = []
        while not samples or samples[-1][0] < start + 3:
            samples.append((time.monotonic(), usage_of(threads), host_counts(), core_seconds()))
            time.sleep(SAMPLE_EVERY_S)
        notes.append(replay.stderr.read())
        if replay.wait() != 0:
            sys.exit("".join(notes))
        verifier = subprocess.Popen([launcher, "verify", options.workload, history], stdout=subprocess.PIPE, text=True)
        with open(history) as file:
            rows: list[Row] = sorted(csv.DictReader(file), key=lambda r: int(r["due_us"]))
        by_op = {op: [r for r in rows if r["op"] == op] for op in ("promote", "attach", "check", "put")}
        wave = max(waves_of(by_op["promote"]), key=len)
        end = start - wave_at + quantile([int(r["end_us"]) for r in wave], 0.99) / 1e6
        first, last = (min(samples, key=lambda sample: abs(sample[0] - at)) for at in (start, end))
        print(*(note.strip() for note in notes if "started " in note or "created " in note))
        print("wave of", describe(wave))
        print_cores(first[1], last[1], last[0] - first[0], len(wave))
        print_timeline([sample for sample in samples if first[0] <= sample[0] <= last[0]])
        print(" for a promote:", *(f"{what} {count / len(wave):.2f}" for what, count in (last[2] - first[2]).items()))
        print_jvms(list(folder.glob("*.jvm")), start, end, options.names)
        print(*(f"{op} p50 {quantile(waits(r), .5):.0f} p99 {quantile(waits(r), .99):.0f};" for op, r in by_op.items()))
        verdict = verifier.communicate()[0]
        print("verified" if verifier.returncode == 0 else verdict)
        return verifier.returncode


if __name__ == "__main__":
    sys.exit(main())
