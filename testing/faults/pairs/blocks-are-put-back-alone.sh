#!/bin/bash
# Both servers are killed. The primary's blocks.raw alone is put back from a backup, with a plain cp, and both start.
# Right: the host reads its last write. CONTROL=1 moves the primary's folder as docs/copies.md says, and it stays the primary.
# MKFS names another file system, as in MKFS="mkfs.xfs -q".
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs=os.environ.get("MKFS", "mkfs.ext4 -q"))
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, M)
epoch, primary, secondary = pair("vol")
sh(f"cp {primary.blocks('vol')} backup")
disk.must_write("B", 0, M)
time.sleep(2)
send(signal.SIGSTOP, s1.processes() + s2.processes()), s1.kill(), s2.kill()
folder = primary.blocks("vol").parent
sh(f"cp -r {folder} moved && rm -r {folder} moved/blocks.mark && cp -r moved {folder}" if CONTROL else f"cp backup {primary.blocks('vol')}")
s1.start(), s2.start()
got = disk.read(0, M)
_, now, _ = pair("vol", epoch)
copies = [on_disk(each, "vol", 0, M) for each in (s1, s2)]
say("the host reads:", got, "| on the disks:", copies, record("vol"))
got == "B" and copies == ["B", "B"] or end(1, "the old blocks pass for whole")
not CONTROL or now is primary or end(1, "a folder that was moved is given up")
end(0, "B is kept")
PY
