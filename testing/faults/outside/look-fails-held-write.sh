#!/bin/bash
# A guest's write is held while its host is cut off, and the primary dies. Another host, which may write, only reads at the next primary.
# Right: the write is acknowledged once the cut ends, as nobody else has written. CONTROL=1 leaves the read out.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1, h2 = fleet(servers=2, hosts=2)
create("vol", "8M")
disk, other = Disk(h1, "vol"), connect(h2, "vol")
disk.must_write("A")
epoch, primary, secondary = pair("vol")
h1.cut()
held = disk.begin_write("B")
time.sleep(1)
primary.kill()
until(lambda: record("vol")[0] > epoch, 60, "the failover")
CONTROL or qemu_io(other, "read 0 4k").startswith("read 4096") or end(2, "the other host does not read")
h1.heal()
end(int((got := disk.wait(held, 70)) != "ok"), "the held write gives", got)
PY
