#!/bin/bash
# A host that may only read copies a volume with `qemu-img convert -m 16`, over a link of 16 Mbit/s. The secondary is evacuated.
# Right: "each volume keeps two complete copies", and its writer waits about a second. CONTROL=1 has no reader.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, s3, h1, h2 = fleet(hosts=2, mkfs="mkfs.ext4 -q", room="500M")
create("vol", "128M")
disk = Disk(h1, "vol")
for at in range(0, 128, 8):
    disk.must_write("A", at * M, 8 * M)
pair("vol")[1:] == (s1, s2) or end(2, "the copies are", record("vol"))
t("credential issue reader looker --prefix= --days 1 --out .")
t("cas vol readers looker")
sh("tc qdisc add dev to-h2 root tbf rate 16mbit burst 64k latency 50ms")
spawn("h2", f"{h2.inside} {ROOT}/tidepool connect vol --listen 127.0.0.1:10809 --cluster looker.credential")
until(lambda: sh(f"{h2.inside} ss -Hltn sport = 10809"), 60, "connect to listen")
source = "driver=nbd,host=127.0.0.1,port=10809,export=vol,reconnect-delay=600"
CONTROL or spawn("h2", f"{h2.inside} qemu-img convert -m 16 --image-opts {source} -O raw images/copy.raw")
time.sleep(2)
t("evacuate --no-wait server:s2")
stop, waits, records = time.time() + 40, [], [record("vol")]
while (before := time.time()) < stop and records[-1][1:] != ("s1", "s3"):
    disk.must_write("B")
    waits += [round(took, 1)] if (took := time.time() - before) > 1 else []
    records += [now] if (now := record("vol")) != records[-1] else []
    time.sleep(0.05)
say("the writer's waits:", waits, "| the records:", records, s1.log(6))
all(secondary for _, _, secondary in records) or end(1, "the evacuation cost the volume a copy")
records[-1][1:] == ("s1", "s3") or end(1, "the copy has not moved")
end(0, "the copy moved, and the volume kept two")
PY
