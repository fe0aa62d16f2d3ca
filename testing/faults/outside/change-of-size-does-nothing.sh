#!/bin/bash
# An operator changes the key size, before and after a host has opened the volume. Right: the first counts, and the second is refused.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
t("cas vol size 16M --expect 8M")
disk = Disk(h1, "vol")
disk.must_write("A")
disk.nbd.get_size() == 16 * M or end(1, "the first change did not count")
epoch, primary, _ = pair("vol")
say(got := t("cas vol size 32M --expect 16M 2>&1; echo exit $?"))
got.endswith("exit 0") and end(1, "the change is granted, and the disk has", disk.nbd.get_size())
"cannot" in got or end(1, "the command does not say why")
say(got := call(primary, "put", volume="vol", server=primary.name, epoch=epoch, key="size", value="32M"))
got["outcome"] == "refused" and "16M" in t("get vol size") or end(1, "the API grants it")
end(0, "the change is refused")
PY
