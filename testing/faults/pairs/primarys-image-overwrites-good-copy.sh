#!/bin/bash
# A snapshot is taken of a running primary's disk, and the host writes on. Both servers lose power. The primary's disk
# is put back from the snapshot, and both start, with no bar. The epoch never changed between.
# Right: the host reads its last write, or waits while that is kept on a disk. CONTROL=1 bars the server first.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q", room="64M")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, M)
epoch, primary, secondary = pair("vol")
time.sleep(2)
sh(f"fsfreeze -f {primary.disk}; cp {primary.image} snapshot; fsfreeze -u {primary.disk}")
disk.must_write("B", 0, M)
record("vol")[0] == epoch or end(2, "the epoch changed")
cut_power(s1, s2)
sh(f"umount {primary.disk} && rm {primary.image} && cp snapshot {primary.image}")
primary.mount()
CONTROL and say(t(f"bar {primary.name}"), t(f"unbar {primary.name}"))
for each in s2, s1:
    each.heal(), each.start()
until(lambda: record("vol")[0] > epoch and record("vol")[2], 40)
got, copies = disk.read(0, M), [on_disk(each, "vol", 0, M) for each in (s1, s2)]
say("the host reads:", got, "| record", record("vol"), "| on the disks:", copies)
got == "B" or (got != "A" and "B" in copies) or end(1, "the acknowledged write B is lost")
end(0, "B is kept")
PY
