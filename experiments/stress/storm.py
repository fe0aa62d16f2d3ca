#!/usr/bin/env -S python3 -B
"""Plays storms of failovers in bad conditions, one after another on one cluster of 18 nodes.

usage: storm.py CONDITION...     such as: calm loss:5 sync:20 zones:30 cold+loss:1 size:12000

  calm        a rack of three nodes is cut off, and 1,000 volumes a core fail over in four waves
  size:N      N volumes fail over           keys:N    each has N bytes of keys
  loss:P      P% of all packets are lost    sync:MS   each sync takes MS longer
  zones:MS    a round trip between zones    cold      the servers have forgotten all locations
  apart       no node reaches another       race      two racks lose each other, and both copies promote
  pause       a node stops at the crest     deaths    two nodes die at the crest
  second      another rack goes 2 s later   power:S   all nodes lost power, and booted S seconds before
  rolling     every rack has just restarted, one after another
Put cold and deaths last, as they leave their mark. COUNT=1 follows the last storm's answers, and two nodes' requests.
An unreported storm comes first, to warm the code up.
"""
import collections
import os
import sys

from rig import CORES, Plan, Run, conclude, percentile, scratch, set_sync, slow_syncs, tries, waits

VICTIM, NEIGHBOUR, OTHER = "z1-r1", "z1-r2", "z2-r1"
CREST = 3060
STEPS, STEP_MS = 6, 3000
plan = Plan()
steady = plan.spread(2000, avoid=[VICTIM, OTHER])
episodes, at = [], 1000

for words in ["warm-up", *sys.argv[1:]]:
    wanted = {name: float(amount or 0) for name, _, amount in (word.partition(":") for word in words.split("+"))}
    avoid = [VICTIM, OTHER] if "second" in wanted else [VICTIM]
    count = int(wanted.get("size", 1000 * CORES))
    halved = plan.halved_by(VICTIM, count, avoid)
    if "keys" in wanted:
        primaries = {name: primary for name, primary, _ in plan.volumes[-count:]}
        for key in range(4):
            for name, primary in primaries.items():
                at += 1000 / (120 * CORES)
                plan.add(at, "put", name, primary, 1, f"k{key}", "", plan.value(int(wanted["keys"]) // 4))
        at += 5000
    if "rolling" in wanted:
        for rack in plan.zone:
            plan.add(at, "kill", "nodes:rack:" + rack)
            plan.add(at + 50, "restart", "nodes:rack:" + rack)
            at += 6000
    if "power" in wanted:
        plan.add(at, "power-loss", "nodes:all")
        plan.add(at + 500, "restart", "nodes:all")
        at += 500 + wanted["power"] * 1000
    # Lasting conditions begin early, so that callers and nodes have learnt of them.
    begin, at = at, at + (3000 if wanted.keys() & {"loss", "sync", "zones", "apart"} else 100)
    if "loss" in wanted:
        # Two parties that are both in both selectors are spared, so the nodes' own links need a row each.
        servers = "|".join("server:" + name for name in plan.rack_of)
        plan.add(begin, "cut", "nodes:all", expect=wanted["loss"], value=servers)
        plan.add(begin, "cut", servers, expect=wanted["loss"], value="nodes:all")
        for node in plan.nodes:
            plan.add(begin, "cut", "node:" + node[0], expect=wanted["loss"], value="nodes:all")
    if "zones" in wanted:
        for zone in set(plan.zone.values()):
            others = "|".join("zone:" + other for other in set(plan.zone.values()) - {zone})
            plan.add(begin, "delay", "zone:" + zone, expect=wanted["zones"] / 2, value=others)
    if "apart" in wanted:
        for node in plan.nodes:
            plan.add(begin, "cut", "node:" + node[0], value="nodes:all")
    if "cold" in wanted:
        plan.add(at, "forget", "all")
    if "race" in wanted:
        plan.add(at, "cut", "rack:" + VICTIM, value="rack:" + NEIGHBOUR)
        plan.add(at, "cut", "rack:" + NEIGHBOUR, value="rack:" + VICTIM)
        del plan.volumes[-count:]
        halved = plan.halved_by(VICTIM, count, [rack for rack in plan.zone if rack != NEIGHBOUR])
        for volume, survivor, lost in halved:
            due = plan.wave_time(at + 50)
            plan.add(due, "promote", volume, survivor, 1)
            plan.add(due + plan.random.uniform(0, 2), "promote", volume, lost, 1)
    else:
        plan.isolate(at, "rack:" + VICTIM)
        plan.storm(at + 50, halved, avoid)
    if "second" in wanted:
        more = plan.halved_by(OTHER, count, avoid)
        plan.isolate(at + 2000, "rack:" + OTHER)
        plan.storm(at + 2050, more, avoid)
        halved += more
    near = plan.nodes_in(NEIGHBOUR)[0], plan.nodes_in(OTHER)[0]
    if "pause" in wanted:
        plan.add(at + CREST, "pause", "node:" + near[1])
        plan.add(at + 11_000, "resume", "node:" + near[1])
    if "deaths" in wanted:
        plan.add(at + CREST, "kill", f"node:{near[0]}|node:{near[1]}")
    heal = at + 11_000
    plan.add(heal, "heal", "all")
    plan.come_back(heal + 100, halved)
    plan.traffic(begin, heal + 2000, 60 * CORES, steady)
    plan.traffic(heal + 2000, heal + 8000 if os.environ.get("COUNT") else 0, 10, steady)
    episodes.append((words, wanted, begin, at, heal))
    at = heal + 5000

work = scratch()
syncs = any("sync" in wanted for _, wanted, *_ in episodes)
run = Run(plan.write(work), slow_syncs(work, 0) if syncs else {})
for _, wanted, begin, _, heal in episodes:
    if "sync" in wanted:
        run.wait_until(begin)
        set_sync(work, int(wanted["sync"] * 1000))
        run.wait_until(heal + 2000)
        set_sync(work, 0)
if os.environ.get("COUNT"):
    at, heal = episodes[-1][-2:]
    run.wait_until(at - 4000)
    counts = [run.requests("n7", "n13")]
    for step in range(1, STEPS + 1):
        run.wait_until(at + step * STEP_MS)
        counts.append(run.requests("n7", "n13"))
run.finish()
if os.environ.get("COUNT"):
    for step in range(STEPS):
        start, end = at + step * STEP_MS, at + (step + 1) * STEP_MS
        ended = collections.Counter(f"{row.op} {row.outcome}" for row in run.rows if start <= row.end < end)
        print(f"from {step * STEP_MS} ms: {dict(ended.most_common(6))}; {run.usage(start, end)}")
        print(
            "    two nodes:",
            ", ".join(f"{name} {n:.0f}" for name, n in (counts[step + 1] - counts[step]).most_common(12)),
        )

figures = []
for words, wanted, begin, at, heal in episodes[1:]:
    promotes = run.between(at, heal, "promote")
    swaps = [h["swaps"] for h in run.health() if at * 1000 <= h["at_us"] <= heal * 1000] or [0]
    short = max([h["healthy_3_or_fewer"] for h in run.health() if at * 1000 <= h["at_us"] <= heal * 1000], default=0)
    print(
        f"{words}: promotes {waits(promotes)}, {tries(promotes):.2f} tries, {sum(r.outcome == 'ok' for r in promotes)} granted\n"
        f"    attaches {waits(run.between(at, heal, 'attach'))}; others {waits(run.between(at, heal, 'put', 'get', 'check'))}; "
        f"the return {waits(run.between(heal, heal + 2100, 'check'))}\n"
        f"    crest: {run.usage(at + 3000, at + 3700)}; storm: {run.usage(at, heal).nodes:.1f} s of the nodes' CPU, "
        f"{run.usage(at, heal).sent} datagrams, {swaps[-1] - swaps[0]} swaps, up to {short} cells without a quorum"
    )
    figures.append(f"{words} {percentile([row.wait for row in promotes], 99):.0f}")
conclude([run], "the promotes' p99 in ms: " + ", ".join(figures))
