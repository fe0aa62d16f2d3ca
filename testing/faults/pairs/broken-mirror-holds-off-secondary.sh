#!/bin/bash
# A partial partition hides Tidepool's nodes from the primary alone. The mirror's TCP connection is then reset once.
# Right: the secondary, which reaches every node, takes over, and the host's write ends. CONTROL=1: there is no partition.
# shellcheck source=/dev/null
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch, primary, secondary = pair("vol")
if not CONTROL:
    primary.cut("ip saddr 127.0.2.2 drop", "ip daddr 127.0.2.2 drop")
disk.must_write("B")
secondary.cut(f"ip saddr {primary.address} ip protocol tcp reject with tcp reset", "accept")
write = disk.begin_write("C")
time.sleep(0.5)
secondary.heal()
say("the mirror's connection was reset")
got = disk.wait(write, 45)
say("the write gives:", got, "|", t("read vol"))
got == "ok" and end(0, "the volume went on")
primary.heal()
say("once the partition has ended:", disk.wait(write, 30), "|", t("read vol"))
end(1, "the volume hung, though its complete secondary reached all nodes, the primary and the host")
PY
