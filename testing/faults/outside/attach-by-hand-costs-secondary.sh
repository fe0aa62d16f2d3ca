#!/bin/bash
# An operator runs attach for a supervised volume, to move its copy. Right: that is refused, and the pair stays.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, s3, h1 = fleet()
create("vol", "8M")
Disk(h1, "vol").must_write("A")
epoch, primary, secondary = pair("vol")
say(t(f"attach vol s3 --server {primary.name} --epoch {epoch}", False))
until(lambda: record("vol")[0] != epoch and not record("vol")[2], 10) and end(1, "the volume has lost its secondary")
record("vol")[0] == epoch or end(1, "the record has changed")
end(0, "the pair stays")
PY
