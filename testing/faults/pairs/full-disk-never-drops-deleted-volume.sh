#!/bin/bash
# A server's file system is full, and an operator deletes one of its volumes to make room.
# Right: its blocks are dropped. CONTROL=1: the file system is not full.
# shellcheck source=/dev/null
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q", room="100M")
create("vol", "64M")
Disk(h1, "vol").must_write("A")
pair("vol")
if not CONTROL:
    sh(f"cd {s1.disk}; cat /dev/zero >full; sync -f .; dd if=/dev/zero of=rest bs=1k", False)
t("delete vol")
until(lambda: not s2.blocks("vol").exists(), 20, "the other server to drop its blocks")
until(lambda: not s1.blocks("vol").exists(), 30) or end(1, "the deleted volume still fills the disk", s1.log(2))
end(0, "the blocks were dropped")
PY
