#!/usr/bin/env -S python3 -B
"""One hot volume with competing callers, each with its own client. Its secondary promotes it after 4 s, and other volumes meanwhile.

usage: hot.py [WRITERS:READERS...]     Each is played three times (TIMES).
"""
import collections
import os
import subprocess
import sys
import time

from rig import Cluster, Plan, cpu_seconds, datagrams, java, read_history, scratch, tidepool, tries, waits

LENGTH, TIMES = int(os.environ.get("LENGTH", 4000)), int(os.environ.get("TIMES", 3))
crowds = sys.argv[1:] or "1:0 10:0 100:0 1000:0 0:1 0:10 0:100 0:1000 1:1000".split()
episodes = [
    f"h{i}:{crowd}" for i, crowd in enumerate(["10:10", "100:100"] + [crowd for crowd in crowds for _ in range(TIMES)])
]
plan = Plan(racks=1, servers_a_rack=1)
plan.volumes = [
    (name, "s1", "s2")
    for name in [e.split(":")[0] for e in episodes] + [f"b{i + 1}" for i in range(len(episodes) * LENGTH // 20)]
]
work = plan.write(scratch())
cluster = Cluster(plan, work, "--no-api", "--max-volumes", 30_000)
cluster.tidepool("create", "--csv", work / "volumes.csv")

callers = subprocess.Popen(
    java("Hot.java", cluster.file, work / "run.csv", LENGTH, *episodes), stdout=subprocess.PIPE, text=True
)
began, used = {}, {}
for line in callers.stdout:
    episode, at = line.split()
    began[episode] = int(at) / 1000
    before, sent, spent = cluster.cpu(), datagrams(), cpu_seconds(callers.pid)
    time.sleep(LENGTH / 1000)
    after = cluster.cpu()
    used[episode] = (
        sum(after.values()) - sum(before.values()),
        datagrams()[0] - sent[0],
        datagrams()[1] - sent[1],
        cpu_seconds(callers.pid) - spent,
    )
assert callers.wait() == 0
cluster.down()
verdict = (
    tidepool("verify", work, work / "run.csv", "--answers-only", check=False, env={"TIDEPOOL_JAVA_OPTS": "-Xmx8g"})
    .stdout.strip()
    .splitlines()[-1]
)

rows = read_history(work / "run.csv")
with open(work / "run.csv") as file:
    extras = [line.rstrip("\n").rsplit(",", 2)[1:] for line in file][1:]
by_volume = collections.defaultdict(list)
for row, (caller, why) in zip(rows, extras):
    by_volume[row.volume].append((row, int(caller), why))
figures = []
for crowd in crowds:
    own = [episode for episode in episodes[2:] if episode.split(":", 1)[1] == crowd]
    calls = [(episode, *call) for episode in own for call in by_volume[episode.split(":")[0]]]
    print(
        f"{crowd.replace(':', ' writers, ')} readers: the hot volume's promote took",
        ", ".join(f"{row.wait:.0f}" for _, row, *_ in calls if row.op == "promote"),
        "ms; other volumes'",
        waits(
            [row for row in rows if row.volume[0] == "b" and any(0 <= row.due - began[e] < LENGTH * 1.1 for e in own)]
        ),
    )
    for op, count in zip(("put", "get"), map(int, crowd.split(":"))):
        if count:
            served = collections.Counter(
                (e, caller)
                for e, row, caller, _ in calls
                if row.op == op and row.outcome == "ok" and row.end < began[e] + LENGTH
            )
            shares = sorted(list(served.values()) + [0] * (count * TIMES - len(served)))
            rate = sum(shares) * 1000 / LENGTH / TIMES
            lost = collections.Counter(f"{row.outcome} {why}" for _, row, _, why in calls if row.op == op and why)
            mine = [row for _, row, *_ in calls if row.op == op]
            print(
                f"    {op}: {rate:.0f} a second; {waits(mine)}, {tries(mine):.1f} tries; a caller got {shares[0]} to {shares[-1]}, "
                f"Jain's index {sum(shares) ** 2 / max(1, len(shares) * sum(n * n for n in shares)):.2f} {dict(lost) or ''}"
            )
            figures.append(f"{crowd} {op} {rate:.0f}")
    nodes, sent, dropped, spent = (sum(used[e][i] for e in own) * 1000 / LENGTH / TIMES for i in range(4))
    print(f"    cores: nodes {nodes:.1f}, callers {spent:.1f}; {sent:.0f} datagrams a second, {dropped:.0f} dropped")
print(verdict)
print("answers a second:", ", ".join(figures))
sys.exit(0 if verdict.startswith("PASS") else 1)
