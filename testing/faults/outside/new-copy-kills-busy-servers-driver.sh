#!/bin/bash
# A server is the primary of three healthy pairs. Its disk gets busy: each sync takes 2.5 s, which is far from the 10 s of
# a failing disk. A fourth, small volume is then opened, whose second copy goes to that server.
# Right: the three pairs keep their epochs, whatever becomes of the new copy. CONTROL=1 does not open the fourth volume.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
with_slow_disks()
s1, s2, s3, h1 = fleet(servers=3)
old = many(3, s1, s2)
epochs = {volume: record(volume)[0] for volume in old}
kept = lambda: all(record(volume)[0] == epochs[volume] for volume in old)
disk = Disk(h1, old[0])
create("new", "8M", "s3 s1")
slow(s1, 2500)
time.sleep(12)
disk.write("A") == "ok" and kept() or end(2, "the busy disk alone has broken a pair")
if not CONTROL:
    spawn("new", f"{h1.inside} qemu-io -f raw nbd://127.0.0.1:{connect(h1, 'new').port}/new -c length")
until(lambda: not kept(), 60, step=0.5)
time.sleep(2)
say("epochs before:", epochs, "and now:", {volume: record(volume) for volume in old}, *said(s1, "does not answer"))
kept() or end(1, "one new copy has cost the server's other volumes their copies")
end(0, "the other volumes are untouched")
PY
