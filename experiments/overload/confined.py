#!/usr/bin/env python3
"""Replays a workload with the nodes confined to a few cores, verifies it, and prints what happened in each second.

A flood is only a flood if the generator has more CPU than the nodes. The nodes start, create their volumes and warm up
on all the cores given. From --confine-at on they have only --node-cores, and the generator has the others. The nodes'
compiler threads go with the generator, or the capacity would depend on how much is left to compile.
"""
import argparse
import collections
import contextlib
import csv
import math
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

TIDEPOOL = os.environ.get("TIDEPOOL", str(Path(__file__).resolve().parents[2] / "tidepool"))
# The replay runs one client loop for every three cores that it sees.
CORES_PER_LOOP = 3


def cores(text):
    spans = [span.split("-") for span in text.split(",")]
    return {core for span in spans for core in range(int(span[0]), int(span[-1]) + 1)}


def threads(pid):
    try:
        return [int(thread) for thread in os.listdir(f"/proc/{pid}/task")]
    except FileNotFoundError:
        return []


def read_proc(path):
    try:
        return Path("/proc", path).read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def children(pid):
    return [int(child) for thread in threads(pid) for child in read_proc(f"{pid}/task/{thread}/children").split()]


def confine(pid, allowed, for_compilers):
    for thread in threads(pid):
        try:
            compiles = "Compiler" in read_proc(f"{pid}/task/{thread}/comm")
            os.sched_setaffinity(thread, for_compilers if compiles else allowed)
        except ProcessLookupError:
            pass


def starve(pid, seconds):
    """Lets a node run for 2 ms in each 100, so that it alone is overloaded."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.098)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.002)


def resident_mib(pid):
    lines = [line for line in read_proc(f"{pid}/status").splitlines() if line.startswith("VmHWM")]
    return int(lines[0].split()[1]) // 1024 if lines else 0


def unread_kib(pids):
    """The longest queue of unread packets in a socket of these processes."""
    links = set()
    for pid in pids:
        with contextlib.suppress(OSError):
            links.update(os.readlink(descriptor) for descriptor in Path(f"/proc/{pid}/fd").iterdir())
    rows = [line.split() for table in ("net/udp", "net/udp6") for line in read_proc(table).splitlines()[1:]]
    return max((int(row[4].split(":")[1], 16) >> 10 for row in rows if f"socket:[{row[9]}]" in links), default=0)


def busy_ticks(allowed):
    rows = [line.split() for line in read_proc("stat").splitlines()]
    ticks = [[int(field) for field in row[1:9]] for row in rows if row[0] in {f"cpu{core}" for core in allowed}]
    return sum(sum(row) - row[3] - row[4] for row in ticks) / len(allowed)


def replay(options):
    """Returns, for each second, how busy each side's cores were, the largest node in MiB, and each side's unread KiB."""
    flags = f"-Xms{options.heap} -Xmx{options.heap} -XX:ActiveProcessorCount={CORES_PER_LOOP * options.loops}"
    command = [TIDEPOOL, "replay", options.workload, "--history", options.history, "--scratch", options.scratch]
    command += ["--retry-seconds", options.retry_seconds]
    os.sched_setaffinity(0, options.node_cores | options.generator_cores)
    environment = os.environ | {"TIDEPOOL_JAVA_OPTS": flags + " " + os.environ.get("TIDEPOOL_JAVA_OPTS", "")}
    process = subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True)
    notes = []
    for line in process.stderr:
        notes.append(line)
        if "playing" in line:
            break
    began = time.monotonic()
    samples = []
    groups = (options.node_cores, options.generator_cores)
    before = [busy_ticks(group) for group in groups]
    while process.poll() is None:
        if len(samples) == options.confine_at:
            confine(process.pid, options.generator_cores, options.generator_cores)
            for node in children(process.pid):
                confine(node, options.node_cores, options.generator_cores)
        if options.hot_node and len(samples) == options.hot_node[0]:
            node = max(children(process.pid), key=resident_mib)
            threading.Thread(target=starve, args=(node, options.hot_node[1])).start()
        time.sleep(max(0, began + len(samples) + 1 - time.monotonic()))
        now = [busy_ticks(group) for group in groups]
        largest = max(map(resident_mib, children(process.pid)), default=0)
        samples.append(
            (
                now[0] - before[0],
                now[1] - before[1],
                largest,
                unread_kib(children(process.pid)),
                unread_kib([process.pid]),
            )
        )
        before = now
    if process.returncode != 0:
        sys.exit("".join(notes) + process.stderr.read())
    return samples


def percentile(waits, percent):
    return sorted(waits)[math.ceil(len(waits) * percent / 100) - 1] if waits else math.nan


def report(options, samples):
    promotes, others, lags = (collections.defaultdict(list) for _ in range(3))
    answered, repeated, redirected, outcomes = (collections.Counter() for _ in range(4))
    with open(options.history, newline="") as file:
        for row in csv.DictReader(file):
            due, end = int(row["due_us"]), int(row["end_us"])
            is_answer = row["outcome"] in ("ok", "refused")
            second = due // 1_000_000
            (promotes if row["op"] == "promote" else others)[second].append(
                (end - due) / 1000 if is_answer else math.inf
            )
            if row["op"] == "promote":
                lags[second].append((int(row["start_us"]) - due) / 1000)
            answered[end // 1_000_000] += is_answer
            repeated[end // 1_000_000] += is_answer and row["attempts"] != "1"
            redirected[second] += row["redirects"] != "0"
            outcomes[row["outcome"], "hinted" if row["hints"] != "0" else "no hint"] += 1
    print(
        "second  offered answered  again  moved |   p50 ms   p99 ms | promote p50      p99  lag p99 | nodes generator   MiB | unread KiB"
    )
    for second in range(options.confine_at, min(max(answered) + 1, len(samples))):
        waits, urgent = others[second], promotes[second]
        print(
            f"{second:6} {len(waits) + len(urgent):8} {answered[second]:8} {repeated[second]:6} {redirected[second]:6} |"
            f" {percentile(waits, 50):8.1f} {percentile(waits, 99):8.1f} |"
            f" {percentile(urgent, 50):11.1f} {percentile(urgent, 99):8.1f} {percentile(lags[second], 99):8.1f} |"
            f" {samples[second][0]:4.0f}% {samples[second][1]:8.0f}% {samples[second][2]:5} |"
            f" {samples[second][3]:4} {samples[second][4]:5}"
        )
    print(", ".join(f"{count} {outcome} ({hint})" for (outcome, hint), count in sorted(outcomes.items())))
    loaded = range(min(second for second in promotes if promotes[second]), max(s for s in promotes if promotes[s]) + 1)
    offered = sum(len(others[second]) + len(promotes[second]) for second in loaded) // len(loaded)
    print(
        f"while promotes came: {offered} offered and {sum(answered[s] for s in loaded) // len(loaded)} answered a second"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("--history", required=True)
    parser.add_argument("--scratch", required=True, help="for the nodes' data")
    parser.add_argument("--node-cores", type=cores, required=True, help="such as 0-1")
    parser.add_argument("--generator-cores", type=cores, required=True)
    parser.add_argument("--confine-at", type=int, default=0, help="the second of the workload")
    parser.add_argument("--loops", type=int, default=5, help="the generator's client threads")
    parser.add_argument("--heap", default="6g", help="the generator's")
    parser.add_argument("--hot-node", type=int, nargs=2, metavar=("AT", "SECONDS"), help="starves one node of CPU")
    parser.add_argument("--retry-seconds", default="10", help="passed on to the replay")
    options = parser.parse_args()
    report(options, replay(options))
    sys.stdout.flush()
    sys.exit(subprocess.run([TIDEPOOL, "verify", options.workload, options.history], check=False).returncode)


if __name__ == "__main__":
    main()
