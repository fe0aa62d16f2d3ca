#!/bin/bash
# Another program truncates a running primary's blocks.raw and gives it its size back, up to three times. The host reads at once.
# Right: it reads its acknowledged write. CONTROL=1 leaves the file short.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch, primary, _ = pair("vol")
got = []
for _ in range(3):
    time.sleep(2)
    os.truncate(primary.blocks("vol"), 0)
    CONTROL or os.truncate(primary.blocks("vol"), 8 * M)
    got.append(disk.read())
    epoch, primary, _ = pair("vol", epoch)
    disk.read() == "A" or end(2, "the write is lost for good")
got == ["A"] * 3 or end(1, "the host read", got)
end(0, "the host read A")
PY
