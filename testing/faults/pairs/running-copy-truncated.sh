#!/bin/bash
# A running primary's blocks.raw is truncated while its guest writes the volume's last block, which gives the file its size back.
# Right: the host reads its acknowledged write, which the secondary has. CONTROL=1 writes a block in the middle instead.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, M)
epoch, primary, secondary = pair("vol")
time.sleep(2)
os.truncate(primary.blocks("vol"), 0)
disk.must_write("L", 4 * M if CONTROL else 8 * M - 4096)
at_once = disk.read(0, M)
time.sleep(8)
later = disk.read(0, M)
secondary.kill(), secondary.start()
pair("vol", epoch)
copies = [on_disk(each, "vol", 0, M) for each in (s1, s2)]
say("the host reads", at_once, "at once and", later, "later | after the secondary's crash:", copies, record("vol"))
at_once == later == "A" and copies == ["A", "A"] or end(1, "the truncated file counts as whole, and replaces the intact copy")
end(0, "A is kept")
PY
