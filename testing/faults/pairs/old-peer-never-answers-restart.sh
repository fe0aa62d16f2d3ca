#!/bin/bash
# Both servers of an upgraded pair go down, and the secondary loses its disk. It is set up anew with 0.7.0 (OLD is that
# release's folder), as on the way back. Right: "Beside an agent of release 0.7.0, a copy waits only for that time", 4 s.
# CONTROL=1 sets it up with this release.
. "$(dirname "$0")/inside.sh"
[[ -x ${OLD:-}/tidepool ]] || {
  echo "set OLD to release 0.7.0"
  exit 2
}
inside <<'PY'
from more import *
import rig
rig.ROOT = Path(os.environ["OLD"])
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q", room="64M")
create("vol", "8M")
disk = Disk(h1, "vol")
rig.ROOT = ROOT
disk.must_write("A")
for each in s1, s2:
    epoch = pair("vol")[0]
    each.stop(), each.start(), pair("vol", epoch, 60), time.sleep(2)
_, primary, secondary = pair("vol")
disk.must_write("B")
cut_power(s1, s2)
shutil.rmtree(secondary.data)
primary.heal(), secondary.heal(), primary.start()
rig.ROOT = ROOT if CONTROL else Path(os.environ["OLD"])
secondary.start()
got = disk.read(seconds=45)
say("the host reads:", got, record("vol"), primary.log(2), secondary.log(1))
got == "B" and end(0, "B is served")
secondary.agent.poll() is None or end(2, "the agent has exited")
end(1, "both agents run, and the whole copy waits")
PY
