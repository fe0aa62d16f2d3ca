#!/bin/bash
# The primary loses its disk and the secondary its machine. The operator puts the secondary's disk into the primary, and
# runs `trust-copy`. Right: it "serves the blocks that it has, even from a disk that came out of another server".
# CONTROL=1 puts that disk into a third server.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, s3, h1 = fleet(mkfs="mkfs.ext4 -q")
create("vol", "8M")
disk = Disk(h1, "vol")
pair("vol")[1:] == (s1, s2) or end(2, "the copies are", record("vol"))
for _ in range(100):
    disk.must_write("A")
    time.sleep(0.05)
time.sleep(2)
cut_power(s1, s2, s3)
target = s3 if CONTROL else s1
sh(f"umount {s2.disk} {target.disk} && mv {s2.image} {target.image}")
target.mount(), target.heal(), target.start()
say("its counts:", target.blocks("vol").with_name("progress.json").read_text().strip())
until(lambda: "folder is that of the server s2" in target.log(), 40, "the server to see whose disk it has")
read = disk.begin_read()
for _ in range(3):
    say(t(f"trust-copy vol {target.name} --accept-loss"))
    (got := disk.end_read(read, 15)) == "A" and end(0, "the host read A")
end(1, "the host got", got, "after three `trust-copy`. The disk has", on_disk(target, "vol"), target.log())
PY
