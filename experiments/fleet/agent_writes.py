#!/usr/bin/env python3
"""Repeats one storage server's writes of the `cuts` case through a real agent, on a key of their own, and prints them.

usage: agent_writes.py TIDEPOOL SHARE FOLDER START FIRST_CUT

The server is the one with the most such writes in SHARE. Its credential and its agent's data go in FOLDER.
START is time 0 in seconds since 1970, and FIRST_CUT is in seconds from then.
TIDEPOOL_CLUSTER must name the cluster file.
"""

import collections
import concurrent.futures
import csv
import json
import subprocess
import sys
import time

# Long enough for the agent to start on a busy core, and to read its volumes before the first cut.
LEAD_S = 36


def call(folder, operation, **body):
    curl = ["curl", "-s", "--unix-socket", f"{folder}/agent.sock", f"http://agent/v1/{operation}"]
    key = ["-H", f"Idempotency-Key: {time.time():.6f}-1"] if operation == "cas" else []
    reply = subprocess.run([*curl, *key, "--json", json.dumps(body)], capture_output=True, text=True, check=False)
    return json.loads(reply.stdout)["outcome"] if reply.stdout else "unknown"


def main(tidepool, share, folder, start, first_cut):
    def sleep_until(at_s):
        time.sleep(max(0, float(start) + at_s - time.time()))

    def write(row):
        sleep_until(float(row["at_ms"]) / 1000)
        outcome = call(folder, "cas", volume=row["target"], server=server, key="agent", expected="", value="x")
        end_us = round((time.time() - float(start)) * 1e6)
        return f"{round(float(row['at_ms']) * 1000)},{end_us},{server},{row['target']},{outcome}"

    with open(f"{share}/events.csv", newline="") as file:
        events = list(csv.DictReader(file))
    with open(f"{share}/volumes.csv", newline="") as file:
        primary = {row["volume"]: row["primary"] for row in csv.DictReader(file)}
    # An agent writes only as its own server, and a secondary's write is refused.
    writes = [row for row in events if row["action"] == "cas" and row["server"] == primary[row["target"]]]
    if not writes:
        return
    [(server, _)] = collections.Counter(row["server"] for row in writes).most_common(1)
    own = [row for row in writes if row["server"] == server]
    sleep_until(float(first_cut) - LEAD_S)
    issue = [tidepool, "credential", "issue", "server", server, "--days", "1", "--out", folder]
    subprocess.run(issue, stdout=sys.stderr, check=True)
    options = ["--server", server, "--data", folder, "--cluster", f"{folder}/{server}.credential"]
    agent = subprocess.Popen([tidepool, "agent", *options], stdout=sys.stderr)
    try:
        time.sleep(LEAD_S / 2)
        for row in own:
            print("read:", call(folder, "read", volume=row["target"]), file=sys.stderr)
        with concurrent.futures.ThreadPoolExecutor(len(own)) as threads:
            print("due_us,end_us,server,volume,outcome", *threads.map(write, own), sep="\n")
    finally:
        agent.terminate()


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) == 6 else sys.exit(__doc__)
