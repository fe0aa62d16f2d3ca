#!/bin/bash
# As reconnecting-guests-write-lands-late, but the guest that is cut off has more writes under way than `connect` takes at once:
# COUNT of SIZE MiB, by default 4 of 32. Right: all that the later guest wrote stays. CONTROL=1 has one write.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1, h2 = fleet(servers=2, hosts=2)
count, size = 1 if CONTROL else int(os.environ.get("COUNT", 4)), int(float(os.environ.get("SIZE", 32)) * M)
create("vol", "128M")
old = Disk(h1, "vol")
old.must_write("A")
pair("vol")
h1.cut()
held = [old.begin_write("O", i * size, size) for i in range(count)]
old.wait(held[-1], 3)
new = plain_disk(h2, "vol")
for i in range(count):
    new.must_write("N", i * size)
h1.heal()
say("the old writes give:", [old.wait(each, 60) for each in held])
now = [new.read(i * size) for i in range(count)]
set(now) == {"N"} or end(1, "the later guest wrote N, and reads", now)
end(0, "the newer writes stay")
PY
