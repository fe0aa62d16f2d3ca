#!/bin/bash
# An only copy's disk fails one write, and recovers. The write stays in the page cache, from which the second copy is made.
# Right: with no further write, the block reads the same after the cache is dropped, and after a switchover.
# CONTROL=1 has no failure.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q -b 4096", room="64M")
s2.stop()
create("vol", "8M", "s1")
disk = Disk(h1, "vol")
disk.must_write("\0", 4 * M, 65536)  # What the failing device will give back.
with contextlib.nullcontext() if CONTROL else failing(s1, "vol", 4 * M, 65536):
    say("the write gave", disk.write("X", 4 * M, 65536))
time.sleep(3)
s2.start()
epoch, _, _ = pair("vol", seconds=60)
reads = [disk.read(4 * M, 65536)]
with open(s1.blocks("vol")) as file:  # As memory pressure does.
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
reads.append(disk.read(4 * M, 65536))
t(f"switchover vol --server s1 --epoch {epoch}")
pair("vol", epoch)
reads.append(disk.read(4 * M, 65536))
say("the host reads", reads, "| copies", [on_disk(each, "vol", 4 * M, 65536) for each in (s1, s2)], record("vol"))
len(set(reads)) == 1 or end(1, "two whole copies differ, and a block changes by itself")
end(0, "the block stays the same")
PY
