#!/bin/bash
# Two agents of this release go back to 0.7.0 (OLD is that release's folder). There each crashes once, so each copy is made
# again. Later both stop cleanly and start on this release. Nobody touches a file.
# Right: the host reads its last write. CONTROL=1 leaves the two crashes out.
. "$(dirname "$0")/inside.sh"
[[ -x ${OLD:-}/tidepool ]] || {
  echo "set OLD to release 0.7.0"
  exit 2
}
inside <<'PY'
from more import *
import rig
def start_old(server):
    rig.ROOT = Path(os.environ["OLD"])
    server.start()
    rig.ROOT = ROOT
rig.ROOT = Path(os.environ["OLD"])
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q")
create("vol", "8M")
disk = Disk(h1, "vol")
rig.ROOT = ROOT
disk.must_write("A", 0, M)
def restart(how, start):
    for each in s1, s2:
        epoch = pair("vol")[0]
        how(each), start(each), pair("vol", epoch, 60), time.sleep(2)
restart(Server.stop, Server.start)
say("on this release:", record("vol"))
restart(Server.stop, start_old)
CONTROL or restart(Server.kill, start_old)
disk.must_write("B", 0, M)
say("back on 0.7.0:", record("vol"))
s1.stop(), s2.stop(), s1.start(), s2.start()
got = disk.read(0, M, 25)
say("the host reads:", got, "| on the disks:", [on_disk(each, "vol", 0, M) for each in (s1, s2)], record("vol"))
got == "B" and end(0, "B is served")
for each in s1, s2:
    say(t(f"trust-copy vol {each.name} --accept-loss", False))
    say("the host reads:", disk.read(0, M, 12), each.state("vol"))
end(1, "two good copies, and neither is served", s1.log(), s2.log())
PY
