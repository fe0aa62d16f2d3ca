#!/bin/bash
# An upgrade is half done: s1 runs this release, and s2 the last (OLD). A guest's host is cut off with a write under way. The volume
# goes to s2, a later guest writes that block, the volume returns to s1, and the host comes back.
# Right: the newer write stays. CONTROL=1 gives s2 this release.
OLD=${OLD:-$(.ci/release)} || exit 2
export OLD
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1, h2 = fleet_amid_upgrade(ROOT if CONTROL else os.environ["OLD"], servers=2, hosts=2)
s1.stop()
s1.start()
until(lambda: len(said(s1, "Supervising")) == 2, 60, "s1")
def switch():
    epoch, first, second = pair("vol")
    t(f"switchover vol --server {first.name} --epoch {epoch}")
    pair("vol", epoch)[1] is second or end(2, "no switchover")
create("vol", "8M")
old = plain_disk(h1, "vol")
old.must_write("A")
pair("vol")[1] is s1 or end(2, "s1 is not the primary")
h1.cut()
held = old.begin_write("O")
switch()
new = plain_disk(h2, "vol")
new.must_write("N")
new.nbd.shutdown()
switch()
h1.heal()
say("the old write gives:", old.wait(held, 60))
(now := on_disk(s1, "vol")) == "N" or end(1, "the later guest wrote N, and the block has", now)
end(0, "the newer write stays")
PY
