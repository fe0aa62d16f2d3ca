#!/bin/bash
# All nodes are stopped and started, as docs/upgrade.md allows. Once they answer, the primary's agent is stopped, which
# is an upgrade's next step. The secondary serves at once. There are three tries, as a watch may just be due.
# Right: the guest waits for less than 5 s (docs/supervisor.md has 0.3 s). CONTROL=1 restarts no node.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch = 0
for _ in range(3):
    epoch, primary, _ = pair("vol", epoch)
    time.sleep(2)
    if not CONTROL:
        for node in fleet.nodes:
            node.terminate()
        for i, node in enumerate(fleet.nodes):
            node.wait(), start_node(i)
        until(lambda: t("cas vol size 8M --expect 8M", False).startswith("ok"), 60, "the nodes")
    began = time.time()
    primary.stop()
    until(lambda: record("vol")[0] > epoch, 30, "the failover")
    promoted = time.time() - began
    disk.must_write("B")
    waited = time.time() - began
    say(f"the secondary was the primary after {promoted:.1f} s, and the guest waited {waited:.1f} s")
    waited - promoted < 5 or end(1, "connect went on asking the stopped server")
    primary.start()
    epoch += 1
end(0, "the guest follows each failover")
PY
