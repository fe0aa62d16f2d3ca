#!/bin/bash
# The secondary's stopped folder is backed up before its upgrade from 0.7.0 (OLD is that release's folder). Later both disks
# are lost, and that backup is all that is left. Its state.json says "whole": true.
# Right: `trust-copy` serves its blocks. CONTROL=1 takes the backup after the upgrade.
. "$(dirname "$0")/inside.sh"
[[ -x ${OLD:-}/tidepool ]] || {
  echo "set OLD to release 0.7.0"
  exit 2
}
inside <<'PY'
from more import *
import rig
s1, s2, h1 = fleet(servers=2)
rig.ROOT = Path(os.environ["OLD"])
for each in s1, s2:
    each.stop(), sh(f"rm -r {each.data}; : >{each.name}.log"), each.start()
rig.ROOT = ROOT
until(lambda: all("Supervising" in each.log(50) for each in (s1, s2)), 60, "the agents")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, M)
def restart(server, backup=False):
    epoch = pair("vol")[0]
    server.stop()
    backup and sh(f"cp -a {server.data} backup")
    server.start(), pair("vol", epoch, 60), time.sleep(2)
restart(s1), restart(s2, not CONTROL)
CONTROL and restart(s2, True)
disk.must_write("B", M, M), time.sleep(3)
pair("vol")[2] is s2 or end(2, "s2 is not the secondary")
send(signal.SIGSTOP, s1.processes() + s2.processes()), s1.kill(), s2.kill()
sh(f"rm -r {s1.data} {s2.data} && cp -a backup {s2.data}")
s2.state("vol")["whole"] or end(2, "the backup is not whole")
s2.start(), time.sleep(8)
say(t("trust-copy vol s2 --accept-loss"))
got = disk.read(0, M, 20)
say("the host reads:", got, "| on the disk:", on_disk(s2, "vol", 0, M))
got == "A" or end(1, "the only copy that is left cannot be trusted", s2.log(4))
end(0, "the backup is served")
PY
