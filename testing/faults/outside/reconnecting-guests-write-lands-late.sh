#!/bin/bash
# As outside/held-write-lands-late, but the first guest is a QEMU with the manual's options, which has reconnect-delay.
# Its host is cut off with a write under way, a later guest writes that block, and the host comes back.
# Right: the newer write stays. CONTROL=1 gives the first guest no reconnect-delay.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1, h2 = fleet(servers=2, hosts=2)
create("vol", "8M")
old = plain_disk(h1, "vol") if CONTROL else Disk(h1, "vol")
old.must_write("A")
pair("vol")
h1.cut()
held = old.begin_write("O")
new = plain_disk(h2, "vol")
new.must_write("N")
h1.heal()
say("the old write gives:", old.wait(held, 60))
now = new.read()
say("the later guest's next write gives:", new.write("M", M))
now == "N" or end(1, "the later guest wrote N, and reads", now)
end(0, "the newer write stays")
PY
