#!/bin/bash
# An agent of this release crashes, and starts with the driver of 0.7.0 (OLD is that release's folder), which makes its copy
# again. Then it gets the volume by a switchover. Right: the host reads its write, from either copy.
# CONTROL=1 has that driver from the start.
. "$(dirname "$0")/inside.sh"
[[ -x ${OLD:-}/tidepool ]] || {
  echo "set OLD to release 0.7.0"
  exit 2
}
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q")
def restart_with_old_driver():
    s2.kill()
    s2.agent = spawn(
        "s2",
        f"{s2.inside} {ROOT}/tidepool agent --server s2 --data {s2.data} --cluster s2.credential --no-rehearsal"
        f" --driver {os.environ['OLD']}/drivers/qemu.py",
    )
CONTROL and (restart_with_old_driver(), time.sleep(6))
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch = pair("vol")[0]
restart_with_old_driver()
epoch, primary, _ = pair("vol", epoch)
primary is s1 or end(2, "s1 is not the primary")
time.sleep(2)
t(f"switchover vol --server s1 --epoch {epoch}")
pair("vol", epoch)
got = disk.read(seconds=25)
say("the host reads:", got, record("vol"), [on_disk(each, "vol") for each in (s1, s2)])
got == "A" or end(1, "the gate hangs up on each request, and the volume stays there", s2.log(5))
end(0, "A is served")
PY
