#!/bin/bash
# s1's agent is upgraded, and s2's is still of 0.7.0 (OLD). s1 is the primary for a time, and is then stopped. s2 serves
# alone, and goes down too. The operator follows docs/copies.md ("always safe"): bar s2, attach s1. s1 is started.
# Right: s1 has skipped epochs and missed a write, so it does not take the volume, and s2's blocks stay.
# CONTROL=1 never makes the upgraded s1 the primary, so that the volume has no key last-served.
. "$(dirname "$0")/inside.sh"
[[ -x ${OLD:-}/tidepool ]] || {
  echo "set OLD to a built checkout of 0.7.0"
  exit 2
}
inside <<'PY'
from more import *
import rig
s1, s2, h1 = fleet(servers=2)
def start_old(server):
    rig.ROOT = Path(os.environ["OLD"])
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
s1.stop(), s1.start()
epoch, _, _ = pair("vol", epoch, 60)
time.sleep(1)
if not CONTROL:
    t(f"switchover vol --server s2 --epoch {epoch}")
    pair("vol", epoch)
disk.must_write("A", 0, M)
time.sleep(2)
say("s1 is upgraded:", record("vol"))
s1.stop()
disk.must_write("B", 0, M)
say("s2 alone has acknowledged B:", record("vol"))
s2.kill()
say(t("bar s2", False))
say(t(f"attach vol s1 --server barred:s2 --epoch {epoch_of('vol')}"))
s1.start()
got = disk.read(0, M, 25)
say("the host reads:", got, "|", t("read vol"), s1.log(4))
if got == "A":
    t("unbar s2"), start_old(s2)
    until(lambda: (now := record("vol"))[1:] == ("s1", "s2"), 40)
    end(1, "s1 serves without the acknowledged write B. With s2 back, the disks have", [on_disk(each, "vol", 0, M) for each in (s1, s2)])
end(0, "s1 does not serve its old blocks")
PY
