#!/bin/bash
# A snapshot is taken of a running secondary's disk, and the host writes on. Both servers lose power. The secondary's disk
# is put back from the snapshot, and it starts alone, with no bar. The primary follows half a minute later.
# Right: the host never reads the old blocks, and in the end reads its last write. CONTROL=1: the disk is not put back.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q", room="64M")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, M)
epoch, primary, secondary = pair("vol")
time.sleep(2)
sh(f"fsfreeze -f {secondary.disk}; cp {secondary.image} snapshot; fsfreeze -u {secondary.disk}")
disk.must_write("B", 0, M)
time.sleep(2)
record("vol")[0] == epoch or end(2, "the epoch changed")
cut_power(s1, s2)
if not CONTROL:
    sh(f"umount {secondary.disk} && rm {secondary.image} && cp snapshot {secondary.image}")
    secondary.mount()
secondary.heal(), secondary.start()
got = disk.read(0, M, 30)
say("with the primary off, the host reads:", got, "| record", record("vol"), secondary.log(2))
got == "A" and end(1, "the image was served")
primary.heal(), primary.start()
disk.read(0, M, 40) == "B" or end(1, "the acknowledged write B is not served")
end(0, "B is kept")
PY
