#!/usr/bin/env -S python3 -B
"""Creates many volumes on 36 nodes, plays `waves`, and then runs status, list, backup and a restart beside failovers.

usage: size.py [VOLUMES [NODES [FAILOVERS]]]     The default needs 32 cores, 100 GB of memory and 50 GB of disk.
"""
import itertools
import signal

import csv
import subprocess
import sys
import time
from pathlib import Path

from rig import CORES, Plan, Run, SEED, TIDEPOOL, conclude, resident_mib, scratch, tidepool, unanswered, waits

volumes, nodes, failovers = [int(n) for n in sys.argv[1:]] + [20_000_000, 36, 60_000][len(sys.argv) - 1 :]
STATUS, LIST, BACKUP, KILL, END = 34_000, 72_000, 108_000, 142_000, 172_000
work = scratch()
tidepool(
    "workload",
    "waves",
    work,
    "--full",
    "--seed",
    SEED,
    "--volumes",
    volumes,
    "--nodes",
    nodes,
    "--failovers",
    failovers,
    *([] if nodes >= 36 else ["--racks", 4, "--rate", 400, "--servers", 4000]),
)

plan = Plan()
with open(work / "events.csv") as file:
    events = list(csv.reader(file))[1:]
touched = {event[2] for event in events}
with open(work / "volumes.csv") as file:
    quiet = [row for row in itertools.islice(csv.reader(file), 1, 60_000) if row[0] not in touched]
plan.traffic(STATUS - 2000, END, 300, quiet[:10_000])
for at, (name, _, secondary) in zip(plan.arrivals(STATUS - 2000, END, 50), quiet[10_000:]):
    plan.add(at, "promote", name, secondary, 1)
victim = f"n{nodes // 2}"
plan.add(KILL, "kill", "node:" + victim)
plan.add(KILL + 100, "restart", "node:" + victim)
with open(work / "events.csv", "a") as file:
    csv.writer(file, lineterminator="\n").writerows(sorted(plan.events, key=lambda event: event[0]))

seats = volumes * 7 // nodes
heap = {"TIDEPOOL_NODE_JAVA_OPTS": f"-Xmx{200 + seats * 560 // 2**20}m"}
run = Run(work, {**heap, **({"TIDEPOOL_JAVA_OPTS": "-Xms14g -Xmx16g"} if CORES > 8 else {})})


def give_up(*_):
    sys.exit("stopped: " + " | ".join(run.notes[-3:]))


def timed(seconds, *command):
    """Runs a command for at most this long. Returns how it ended, and its output."""
    began, out = time.monotonic(), work / "out.txt"
    with open(out, "w") as file:
        process = subprocess.Popen(
            [TIDEPOOL, *map(str, command), "--cluster", run.cluster()], stdout=file, stderr=subprocess.STDOUT
        )
    peak = 0
    while process.poll() is None and time.monotonic() - began < seconds:
        try:
            peak = max(peak, resident_mib(process.pid))
        except OSError:
            pass
        time.sleep(0.1)
    ending = "stopped" if process.poll() is None else f"exit {process.returncode}"
    process.kill()
    return (
        f"{command[0]}: {ending} after {time.monotonic() - began:.1f} s, {peak:.0f} MiB",
        out.read_text().splitlines() or [""],
    )


def memory():
    each = [resident_mib(pid) for pid in run.nodes().values()]
    return f"resident {sum(each) * 2**20 / volumes / 7:.0f} B a seat, largest node {max(each):.0f} MiB"


signal.signal(signal.SIGTERM, give_up)
run.wait_until(0)
disk = int(subprocess.check_output(["du", "-sk", run.cluster().parent]).split()[0]) * 1024
print(f"{run.note('created')}; {memory()}; disk {disk / volumes / 7:.0f} B a seat", flush=True)
run.wait_until(STATUS)
print("after the storm:", memory(), flush=True)
ending, lines = timed(36, "status")
print(ending, "|", " ".join(" ".join(lines[-3:]).split())[:170], flush=True)
run.wait_until(LIST)
ending, lines = timed(15, "list", "--server", quiet[0][1])
print(f"one server's {ending}, {len(lines)} lines | {lines[-1][:80]}", flush=True)
ending, lines = timed(20, "list")
print(f"{ending}, {len(lines)} lines | {lines[-1][:80]}", flush=True)
run.wait_until(BACKUP)
ending, lines = timed(32, "backup", work / "all.tpb")
print(ending, "|", lines[-1][:120], flush=True)
log = next(run.cluster().parent.glob(victim + ".*/node.log"))
run.wait_until(KILL - 2000)
old, killed = run.nodes()[victim], None
starts = log.read_text().count("listens on")
while run.now() < END and log.read_text().count("listens on") == starts:
    killed = killed or (None if Path(f"/proc/{old}").exists() else run.now())
    time.sleep(0.05)
print(f"a node of about {seats} seats listened {(run.now() - (killed or KILL)) / 1000:.1f} s after it died", flush=True)
run.finish()
print(f"swaps {max(h['swaps'] for h in run.health())}")
for name, start, end in (
    ("status", STATUS, LIST),
    ("list", LIST, BACKUP),
    ("backup", BACKUP, KILL),
    ("restart", KILL, END),
):
    used = run.usage(start, end)
    print(
        f"promotes beside {name}: {waits(run.between(start, end, 'promote'))}; nodes {used.nodes / used.seconds:.0f} cores"
    )
print(f"storm: {run.usage(10_000, 26_000)}; host took {run.usage(10_000, 26_000).stolen:.0f} s")
print(
    f"attaches {waits(run.between(0, STATUS - 2000, 'attach'))}; checks {waits(run.between(0, STATUS - 2000, 'check'))}"
)
conclude(
    [run],
    f"{volumes} volumes: {unanswered(run.rows)} unanswered; the storm's promotes {waits(run.between(0, STATUS - 2000, 'promote'))}",
)
