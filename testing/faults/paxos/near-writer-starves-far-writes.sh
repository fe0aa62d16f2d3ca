#!/usr/bin/env bash
# Seven healthy nodes, and no loss. The primary's agent is near them, and makes one put after another. PAUSE sets a pause in
# ms between them. An operator is RTT ms (200) away, and runs a cas, a switchover and a delete, each on a volume of its own.
# Right: each is granted, since it reaches all seven members, and "writers take turns, so each waits about one slot
# for every other writer" (docs/overload.md). CONTROL=1 leaves the primary's puts out.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
faulty_network
fleet 7
for n in $nodes; do start $n; done
found 4
whole 60 || fail status
credentials
agent s1 127.0.2.1
/usr/bin/python3 - <<'P'
import subprocess, sys, threading
from calls import *
half, pause = int(os.environ.get("RTT", 200)) / 2, int(os.environ.get("PAUSE", 0)) / 1000
near, failed = Agent("s1"), 0
def put(v): return near.call("put", idem=True, volume=v, server="s1", epoch=1, key="progress", value="x")["outcome"] == "ok"
if sum(put("v1") for _ in range(500)) < 100: sys.exit(2)
rules(f"0.1 * 0 0 {half} {half}", f"* 0.1 0 0 {half} {half}")  # Commands send from 127.0.0.1.
for command in ("cas v2 k 1", "switchover v3 --server s1 --epoch 1", "delete v4"):
    v, done, puts = command.split()[1], threading.Event(), []
    def busy():
        while os.environ.get("CONTROL") != "1" and not done.wait(pause): puts.append(put(v))
    thread = threading.Thread(target=busy); thread.start(); began = time.time()
    ran = subprocess.run(["./tidepool", *command.split()], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    done.set(); thread.join()
    print(f"{command}: exit {ran.returncode} after {time.time() - began:.1f} s, beside {sum(puts)} granted puts\n    {ran.stdout.strip()[:300]}")
    failed += ran.returncode != 0
sys.exit(1 if failed else 0)
P
