#!/usr/bin/env python3
"""Starts a cluster on this machine, and measures its start, its nodes at rest and the spread of a roster change.

usage: idle.py SCRATCH NODES SERVERS [OPTION OF `up`...]    See journal/growth.md.
"""
import asyncio
import collections
import functools
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

TIDEPOOL = Path(__file__).resolve().parents[2] / "tidepool"
REPLICAS_PER_NODE, MEMBERS = 5_000, 7
SETTLE_S, WINDOW_S, POLL_S, CHANGES = 30, 30, 0.05, 4
COMMAND_TIMEOUT_S, SPREAD_TIMEOUT_S = 360, 30


def tidepool(*args):
    command = [TIDEPOOL, *map(str, args)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=COMMAND_TIMEOUT_S).stdout


@functools.cache
def token():
    return tidepool("token", "monitor", "idle").strip()


def show(what, values):
    print(f"{what}: mean {statistics.mean(values):.2f}, most {max(values):.2f}", flush=True)


def processes_under(folder):
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if f"--data={folder}/".encode() in (process / "cmdline").read_bytes():
                found.append(process)
        except OSError:
            pass  # Some other process, which has just ended.
    return found


def threads_of(process):
    """Nanoseconds on a core, and turns on one, by kind of thread."""
    used = collections.Counter()
    for thread in (process / "task").iterdir():
        try:
            kind = re.sub(r"^node-.*", "node", (thread / "comm").read_text().strip())
            run_ns, _, turns = map(int, (thread / "schedstat").read_text().split())
        except OSError:
            continue
        used[kind, "ns"] += run_ns
        used[kind, "turns"] += turns
    return used


class Scraper:
    async def open(self, address):
        self.address = address
        self.reader, self.writer = await asyncio.open_connection(*address.split(":"))
        return self

    async def read(self, metric):
        self.writer.write(
            f"GET /metrics HTTP/1.1\r\nHost: {self.address}\r\nAuthorization: Bearer {token()}\r\n\r\n".encode()
        )
        head = await self.reader.readuntil(b"\r\n\r\n")
        body = await self.reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
        return float(re.search(rb"\ntidepool_%s (\S+)" % metric.encode(), body)[1])

    async def first_shows(self, metric, value):
        while await self.read(metric) != value:
            await asyncio.sleep(POLL_S)
        return time.monotonic()


async def scrapers_of(addresses):
    return await asyncio.gather(*(Scraper().open(address) for address in addresses))


async def scrape(addresses, metric):
    return await asyncio.gather(*(scraper.read(metric) for scraper in await scrapers_of(addresses)))


async def spread(addresses):
    scrapers = await scrapers_of(addresses)
    for change in range(CHANGES):
        verb, flag = ("start", 0) if change % 2 else ("stop", 1)
        seen = asyncio.gather(*(scraper.first_shows("repair_stopped", flag) for scraper in scrapers))
        await asyncio.to_thread(tidepool, "repair", verb)
        times = await asyncio.wait_for(seen, SPREAD_TIMEOUT_S)
        print(f"roster change, from the first node to the last: {max(times) - min(times):.2f} s", flush=True)


def rest(processes, addresses):
    # A scrape wakes the gateway and the compilers, so packets are counted around the settling too.
    sent, sent_at = asyncio.run(scrape(addresses, "packets_sent_total")), time.monotonic()
    time.sleep(SETTLE_S)
    before, start = [threads_of(process) for process in processes], time.monotonic()
    time.sleep(WINDOW_S)
    seconds = time.monotonic() - start
    used = [threads_of(process) - old for process, old in zip(processes, before)]
    print(f"load average {os.getloadavg()[0]:.0f}")
    show("% of a core", [sum(n for (_, unit), n in u.items() if unit == "ns") / seconds / 1e7 for u in used])
    total = sum(used, collections.Counter())
    for (kind, unit), ns in total.most_common():
        if unit == "ns":
            share, turns = ns / seconds / len(used) / 1e7, total[kind, "turns"] / seconds / len(used)
            print(f"  {kind:16} {share:.3f}%, {turns:.1f} turns a second")
    for field in ("Rss", "Pss"):
        rollups = ((process / "smaps_rollup").read_text() for process in processes)
        show(f"{field} MiB", [int(re.search(field + r":\s+(\d+)", text)[1]) / 1024 for text in rollups])
    now = asyncio.run(scrape(addresses, "packets_sent_total"))
    show("packets sent a second", [(new - old) / (time.monotonic() - sent_at) for new, old in zip(now, sent)])
    show("replicas", asyncio.run(scrape(addresses, "replicas")))


def main(scratch, nodes, servers, *options):
    folder = Path(scratch).resolve() / f"idle-{os.getpid()}"
    work, volumes = folder / "work", int(nodes) * REPLICAS_PER_NODE // MEMBERS
    os.environ["TIDEPOOL_CLUSTER"] = str(folder / "cluster")
    tidepool("workload", "storm", work, "--nodes", nodes, "--servers", servers, "--volumes", volumes, "--failovers", 10)
    try:
        start = time.monotonic()
        up = tidepool("up", "--json", "--topology", work / "nodes.csv", "--servers", work / "servers.csv", *options)
        print(f"up took {time.monotonic() - start:.1f} s, load average {os.getloadavg()[0]:.0f}", flush=True)
        print(tidepool("create", "--csv", work / "volumes.csv"), flush=True)
        rest(processes_under(folder), json.loads(up)["api"])
        asyncio.run(spread(json.loads(up)["api"]))
    finally:
        tidepool("down", "--erase")
        shutil.rmtree(folder)


if __name__ == "__main__":
    main(*sys.argv[1:])
