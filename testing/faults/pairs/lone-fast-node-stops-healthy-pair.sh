#!/bin/bash
# All nodes are down, and a healthy pair serves on. One node starts first, with a clock that is two days fast (the credentials
# last a day), and later goes down again. Right: "A healthy pair goes on serving while Tidepool is down."
# CONTROL=1 gives that node the right time. Needs libfaketime.
# ONLY_HOST=1 gives the servers credentials of 20 days, so that only the host's seems expired.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
fake = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
s1, s2, h1 = fleet(servers=2)
if os.environ.get("ONLY_HOST"):
    for each in s1, s2:
        each.stop(), sh(f"rm -r {each.name}.credential {each.data}")
    t("credential issue server --all --days 20 --out .")
    s1.start(), s2.start(), time.sleep(5)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
pair("vol"), time.sleep(3)
for node in fleet.nodes:
    node.kill(), node.wait()
disk.must_write("B")
node = spawn(
    "n0",
    f"env LD_PRELOAD={fake} FAKETIME=+{0 if CONTROL else 48}h FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0"
    f" NO_FAKE_STAT=1 {ROOT}/tidepool node --topology nodes.csv --no-rehearsal --no-api --name n0 --data nodes/n0",
)
stop = time.time() + 60
while time.time() < stop and (got := disk.read(seconds=10)) == "B":
    time.sleep(0.5)
node.poll() is None or end(2, "the node has exited")
say("with one node up, the host reads:", got)
got == "B" and end(0, "the pair serves on")
node.kill(), node.wait()
say("with all nodes down again, the host reads:", disk.read(seconds=30))
end(1, "one node's clock has stopped a healthy pair", s1.log(4), s2.log(3))
PY
