#!/bin/bash
# A volume is deleted by mistake. Right: its blocks can be taken back. They give way only to a copy that needs their room.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q", room="100M")
create("vol", "32M")
Disk(h1, "vol").must_write("A", 0, M)
pair("vol")
t("delete vol")
until(lambda: not s1.blocks("vol").exists() and not s2.blocks("vol").exists(), 20, "the deletion")
t("create vol s1")
take_back(s1, "vol", "A")
t("cas vol writers hosts")
(got := Disk(h1, "vol").read(0, M)) == "A" or end(1, "the host reads", got)
pair("vol")
on_disk(s2, "vol") == "A" or end(1, "its second copy differs")
"32M" in t("get vol size") or end(1, "its key size is wrong")
"vol" in t(f"trash --data {s2.data}") or end(1, "a copy left the trash though there was room")
create("next", "32M")
Disk(h1, "next").must_write("B")
until(lambda: record("next")[2], 40) or end(1, "the trash keeps a living volume on one copy", s2.log())
said(s2, "short of room") or end(1, "the early erasure is not logged")
end(0, "the blocks came back")
PY
