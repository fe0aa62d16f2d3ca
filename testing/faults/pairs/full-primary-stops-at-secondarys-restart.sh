#!/bin/bash
# The primary's file system is full, which the volume does not notice, as it has all its room. The secondary is restarted.
# Right: the host's writes go on, at the latest once the secondary is back. CONTROL=1: the file system is not full.
# shellcheck source=/dev/null
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q", room="100M")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch, primary, secondary = pair("vol")
if not CONTROL:
    sh(f"cd {primary.disk}; cat /dev/zero >full; sync -f .; dd if=/dev/zero of=rest bs=1k", False)
disk.must_write("B")
secondary.stop()
secondary.start()
got = disk.write("C", seconds=30)
say("the write gives:", got, "|", t("read vol"), primary.log(2), secondary.log(2))
got == "ok" or end(1, "nobody serves the volume, though both copies are complete")
end(0, "the volume went on")
PY
