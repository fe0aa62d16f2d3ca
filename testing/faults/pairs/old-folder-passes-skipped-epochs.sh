#!/bin/bash
# Under agents of 0.7.0 (OLD is that release's folder), s2 boots without its disk, gets a new copy, and becomes the primary.
# Both servers are stopped, s2's disk is mounted, and both start on this release.
# Right: the host reads its last write. CONTROL=1 has this release from the start.
. "$(dirname "$0")/inside.sh"
[[ -x ${OLD:-}/tidepool ]] || {
  echo "set OLD to release 0.7.0"
  exit 2
}
inside <<'PY'
from more import *
import rig
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q", room="64M")
def start_old(server):
    rig.ROOT = ROOT if CONTROL else Path(os.environ["OLD"])
    server.start()
    rig.ROOT = ROOT
for each in s1, s2:
    each.stop(), sh(f"rm -r {each.data}; : >{each.name}.log"), start_old(each)
until(lambda: all("Supervising" in each.log(50) for each in (s1, s2)), 60, "the agents")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, M)
epoch, _, _ = pair("vol")
time.sleep(1)
s2.kill()
until(lambda: not sh(f"umount {s2.disk}", False), 20, "umount")
start_old(s2)
epoch, _, _ = pair("vol", epoch, 90)
time.sleep(1)
t(f"switchover vol --server s1 --epoch {epoch}")
epoch, primary, _ = pair("vol", epoch)
disk.must_write("B", 0, M)
time.sleep(2)
say("before the upgrade:", record("vol"))
send(signal.SIGSTOP, s1.processes() + s2.processes()), s1.kill(), s2.kill()
s2.mount()
say("s2's disk has", s2.state("vol"))
s1.start(), s2.start()
pair("vol", epoch, 90)
got, copies = disk.read(0, M), [on_disk(each, "vol", 0, M) for each in (s1, s2)]
say("the host reads:", got, "| record", record("vol"), "| on the disks:", copies, s1.log(4), s2.log(4))
got == "B" or end(1, "the acknowledged write B is lost")
end(0, "B is kept")
PY
