#!/bin/bash
# A new secondary loses its way to the nodes while it receives its copy, and so does not learn the epoch of its attach.
# A snapshot is taken of its disk, and a host writes on. Both servers lose power, and both start again: the secondary first,
# on the snapshot. Right: the host reads its last write. CONTROL=1 leaves the cut out.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q", room="128M")
create("vol", "16M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, 8 * M)
epoch, primary, secondary = pair("vol")
secondary.kill(), shutil.rmtree(secondary.data)
sh(f"{primary.inside} tc qdisc add dev eth0 root tbf rate 64mbit burst 64k latency 100ms")
secondary.start()
until(lambda: secondary.state("vol"), 60, "the copying to begin", 0.005)
CONTROL or secondary.cut("ip saddr 127.0.2.2 drop", "ip daddr 127.0.2.2 drop")
epoch = pair("vol", epoch)[0]
time.sleep(3)
sh(f"fsfreeze -f {secondary.disk}; cp {secondary.image} snapshot; fsfreeze -u {secondary.disk}")
time.sleep(3)
disk.must_write("B", 0, M)
time.sleep(5)
record("vol")[0] == epoch and on_disk(secondary, "vol", 0, M) == "B" or end(2, "the pair broke up")
say("saved epochs:", [each.state("vol")["record"]["epoch"] for each in (primary, secondary)])
send(signal.SIGSTOP, secondary.processes() + primary.processes())
secondary.heal(), cut_power(s1, s2)
sh(f"umount {secondary.disk} && rm {secondary.image} && cp snapshot {secondary.image}")
secondary.mount(), secondary.heal(), secondary.start()
time.sleep(12)
primary.heal(), primary.start()
got = disk.read(0, M, 40)
until(lambda: (now := record("vol"))[0] > epoch and now[2], 30)
copies = [on_disk(each, "vol", 0, M) for each in (s1, s2)]
say("the host reads:", got, "| on the disks:", copies, record("vol"), primary.log(3), secondary.log(4))
got == "B" or end(1, "the acknowledged write B is lost")
end(0, "B is kept")
PY
