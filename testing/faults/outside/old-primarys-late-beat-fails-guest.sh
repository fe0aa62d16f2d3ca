#!/bin/bash
# An upgrade is half done: s1 runs the last release (OLD), and s2 this one. s1 is cut off, loses the volume, comes back as its
# secondary, and is then restarted. One guest with the manual's options writes all the time.
# Right: it gets no error. CONTROL=1 gives s1 this release.
OLD=${OLD:-$(.ci/release)} || exit 2
export OLD
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1 = fleet_amid_upgrade(ROOT if CONTROL else os.environ["OLD"], servers=2)
s2.stop()
s2.start()
until(lambda: len(said(s2, "Supervising")) == 2, 60, "s2")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch, first, _ = pair("vol")
first is s1 or end(2, "s1 is not the primary")
guest = Ticker(disk)
s1.cut("iifname eth0 drop", "oifname eth0 drop")
until(lambda: record("vol")[1] == "s2" and not guest.take(), 30, "the failover", 1)
s1.heal()
s1.cut("ip saddr 127.0.2.2 drop", "accept")  # It hears its peer before the nodes.
time.sleep(3)
s1.heal()
epoch, _, _ = pair("vol", epoch, 60)
guest.errors and end(2, "errors before the restart:", guest.errors)
s1.stop()
s1.start()
pair("vol", epoch, 60)
guest.stop()
guest.errors and end(1, "the only guest got", len(guest.errors), "times", set(guest.errors))
end(0, guest.count, "writes had no error")
PY
