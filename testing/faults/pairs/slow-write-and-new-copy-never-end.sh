#!/bin/bash
# A volume has one copy. Its host sends a write of 32 MiB over a link of 16 Mbit/s, which takes 17 s, and the second server
# returns. Right: the primary makes a new copy, and "takes writes on its one copy meanwhile". CONTROL=1 starts the second
# server only once the write is answered.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "32M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch = pair("vol")[0]
s2.kill()
until(lambda: record("vol")[0] > epoch, 20, "the primary to go on alone")
disk.must_write("A")
sh(f"{h1.inside} tc qdisc add dev eth0 root tbf rate 16mbit burst 64k latency 50ms")
write, began = disk.begin_write("B", 0, 32 * M), time.time()
CONTROL or s2.start()
got = disk.wait(write, 90)
fences = s1.log(500).count("the driver failed")
say(f"the write gave {got} after {time.time() - began:.0f} s, and the primary's driver has failed {fences} times")
got == "ok" or end(1, "the write does not end, and the record stays at", record("vol"), s1.log(4))
CONTROL and s2.start()
until(lambda: record("vol")[2], 60) or end(1, "the volume stays on one copy", s1.log())
end(0, "the write ended, and the volume has two copies")
PY
