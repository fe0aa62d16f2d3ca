#!/bin/bash
# A host leaves a volume's writers after the backup. The volume is then lost, and restored.
# Right: restore names the hosts and asks, and with --hosts drop that host gets no block.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = connect(h1, "vol")
"wrote" in qemu_io(disk, "write -P 65 0 4k") or end(2, "the first write")
pair("vol")
t("backup b.tpb")
t("cas vol writers next --expect hosts")
t("delete vol --force")
disk.relay.kill()
say(asked := t("restore b.tpb --trust-records 2>&1; echo exit $?"))
if not asked.endswith("exit 0"):
    "vol: writers hosts" in asked and "epoch" not in t("read vol", False) or end(1, "it does not list the hosts, or has not waited")
    t("restore b.tpb --trust-records --hosts drop")
disk = connect(h1, "vol")
"read 4096" in qemu_io(disk, "read -P 65 0 4k", 20) and end(1, "the former host reads the volume")
t("cas vol writers hosts")
"read 4096" in qemu_io(disk, "read -P 65 0 4k") or end(1, "a host that is named again does not")
end(0, "the former host stays out")
PY
