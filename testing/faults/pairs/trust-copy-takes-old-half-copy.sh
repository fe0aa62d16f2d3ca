#!/bin/bash
# Under agents of 0.7.0 (OLD is that release's folder), both servers die while s2 receives its first copy. s2 starts on this
# release. Its state.json does not say that it is partial, so the operator trusts it. Then s1 returns.
# Right: the half-made copy is not served, or s1's blocks stay. CONTROL=1 has this release from the start.
. "$(dirname "$0")/inside.sh"
[[ -x ${OLD:-}/tidepool ]] || {
  echo "set OLD to release 0.7.0"
  exit 2
}
inside <<'PY'
from more import *
import rig
s1, s2, h1 = fleet(servers=2)
def start_old(server):
    rig.ROOT = ROOT if CONTROL else Path(os.environ["OLD"])
    server.start()
    rig.ROOT = ROOT
for each in s1, s2:
    each.stop(), sh(f"rm -r {each.data}; : >{each.name}.log")
start_old(s1)
create("vol", "16M", "s1")
disk = Disk(h1, "vol")
disk.must_write("A", 0, 16 * M, 60)
sh("tc qdisc add dev to-s2 root tbf rate 16mbit burst 64k latency 200ms")
start_old(s2)
until(lambda: on_disk(s2, "vol") == "A", 90, "the copying")
send(signal.SIGSTOP, s1.processes() + s2.processes()), s1.kill(), s2.kill()
sh("tc qdisc del dev to-s2 root")
on_disk(s2, "vol", 0, 16 * M) == "0A" or end(2, "the copy is not half made")
s2.start(), time.sleep(6)
say("s2 has", s2.state("vol"))
say(t("trust-copy vol s2 --accept-loss"))
got = disk.read(15 * M, 4096, 20)
s1.start(), time.sleep(15)
copies = [on_disk(each, "vol", 15 * M) for each in (s1, s2)]
say("the host reads:", got, "| on the disks:", copies, record("vol"))
"A" in copies or end(1, "a half-made copy is served, and has replaced the whole one")
end(0, "A is kept")
PY
