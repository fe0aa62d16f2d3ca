#!/bin/bash
# A host is cut off while it sends a write of 1 MiB. The volume's secondary is then evacuated. No server fails.
# Right: "each volume keeps two complete copies". CONTROL=1 cuts the host off once its write is answered.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, s3, h1 = fleet()
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
pair("vol")[1:] == (s1, s2) or end(2, "the copies are", record("vol"))
sh(f"{h1.inside} tc qdisc add dev eth0 root tbf rate 4mbit burst 64k latency 50ms")  # So the cut falls within the write.
got = disk.write("B", 0, M, seconds=30 if CONTROL else 1)
got == ("ok" if CONTROL else "no answer") or end(2, "the write gave", got)
h1.cut()
time.sleep(10)
t("evacuate --no-wait server:s2")
stop, records = time.time() + 40, [record("vol")]
while time.time() < stop and ("s2" in records[-1] or not records[-1][2]):
    records += [now] if (now := record("vol")) != records[-1] else []
    time.sleep(0.02)
say("the records:", records, s1.log(6))
all(secondary for _, _, secondary in records) or end(1, "the evacuation cost the volume a copy")
"s2" in records[-1] and end(1, "the copy has not moved")
end(0, "the copy moved, and the volume kept two")
PY
