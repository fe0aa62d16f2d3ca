#!/bin/bash
# Both servers die, and the primary starts on an old image that no count exposes, as one from amid the last writes would.
# It overwrites the good copy. Right: the good blocks can still be taken back.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, M)
epoch, primary, secondary = pair("vol")
disk.must_write("B", 0, M)
s1.kill(), s2.kill()
disk.qemu.kill()
with open(primary.blocks("vol"), "r+b") as file:  # The counts stay, and so does the file's mark.
    file.write(b"A" * M)
primary.start(), secondary.start()
pair("vol", epoch, 60)
until(lambda: on_disk(secondary, "vol") == "A", 20, "the image to overwrite the good copy")
take_back(secondary, "vol", "B")
(got := Disk(h1, "vol").read(0, M, 60)) == "B" or end(1, "the host reads", got)
until(lambda: record("vol")[2] and on_disk(s1, "vol") == on_disk(s2, "vol") == "B", 60) or end(1, "it has no second copy", s1.log(), s2.log())
end(0, "the good blocks came back")
PY
