#!/bin/bash
# A program attaches an empty server to a supervised volume. Then an operator moves the secondary there, and the primary dies.
# Right: the volume never has one copy before that, and the moved one has every write.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, s3, h1 = fleet()
create("vol", "8M")
disk = plain_disk(h1, "vol")
disk.must_write("A")
epoch, primary, secondary = pair("vol")
say(call(primary, "attach", volume="vol", server=primary.name, epoch=epoch, secondary="s3"))
until(lambda: record("vol")[0] > epoch + 1, 20, "the next epoch")
disk.must_write("B")
time.sleep(6)
tuple(record("vol")) == (epoch + 2, primary.name, secondary.name) or end(1, "after the attach it is", record("vol"))
for server, why in (primary.name, "is its primary"), ("s9", "no server"):
    why in (said := t(f"move vol {server} 2>&1", False)) or end(1, "a bad move gives", said)
say(t("move vol s3 --patience 60"))
tuple(record("vol")) == (epoch + 4, primary.name, "s3") or end(1, "after the move it is", record("vol"))
disk.must_write("C", M)
primary.kill()
(now := disk.read() + disk.read(M)) == "BC" or end(1, "the moved copy has", now)
end(0, "the pair stays, and then moves")
PY
