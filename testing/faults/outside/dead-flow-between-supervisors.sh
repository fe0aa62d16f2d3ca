#!/bin/bash
# The network starts to drop one UDP flow between a pair's supervisors, in each direction in turn, and then the one from a
# host's connect. All other flows work. Right: the pair keeps its epoch, and a new guest is served.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch, primary, secondary = pair("vol")
time.sleep(2)
for sender, receiver in (primary, secondary), (secondary, primary), (h1, primary):
    ports = ", ".join(set(re.findall(r":(\d+) ", sh(f"{sender.inside} ss -Huan"))))
    receiver.cut(into=f"ip saddr {sender.address} udp dport 7500 udp sport {{ {ports} }} counter drop", out="accept")
    "wrote" in qemu_io(disk, "write 0 4k", 15) or end(1, "no new guest is served")
    time.sleep(4)
    re.search(r"packets [1-9]", sh(f"{receiver.inside} nft list table ip cut")) or end(2, "no datagram was dropped")
    record("vol")[0] == epoch or end(1, f"one dead flow from {sender.name} has broken the pair")
    receiver.heal()
end(0, "other ports are tried")
PY
