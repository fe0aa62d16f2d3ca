#!/bin/bash
# Both servers are killed. The primary's blocks are put back with `cp backup/blocks.* FOLDER`, which also takes the empty
# blocks.mark. Its state and counts stay new. Both start. Right: the host reads its last write, as the secondary has it.
# CONTROL=1 puts back only blocks.raw. RUNNING=1 stops no server, and puts back the whole folder with `cp -a`.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, M)
epoch, primary, secondary = pair("vol")
folder = primary.blocks("vol").parent
sh(f"cp -a {folder} backup")
disk.must_write("B", 0, M)
time.sleep(3)
running = os.environ.get("RUNNING")
if not running:
    send(signal.SIGSTOP, s1.processes() + s2.processes()), s1.kill(), s2.kill()
sh(f"cp -a backup/{'blocks.raw' if CONTROL else '*' if running else 'blocks.*'} {folder}")
running or (s1.start(), s2.start())
got = disk.read(0, M)
time.sleep(12)
copies = [on_disk(each, "vol", 0, M) for each in (s1, s2)]
say("the host reads:", got, "| on the disks:", copies, record("vol"))
got == "B" and copies == ["B", "B"] or end(1, "the old blocks pass for whole")
end(0, "B is kept")
PY
