#!/bin/bash
# A secondary dies, and no other server can take its copy. Right: evacuate does not succeed until the volume has two copies.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, s3, h1 = fleet()
create("vol", "8M")
t("create unopened s1")
Disk(h1, "vol").must_write("A")
pair("vol")
s3.stop(), s2.kill()
until(lambda: not record("vol")[2], 20, "the failover")
say(got := t("evacuate server:s2 --patience 10 2>&1; echo exit $?"))
got.endswith("exit 4") and "vol" in got or end(1, "evacuate ends though the volume has one copy")
s3.start()
say(got := t("evacuate server:s2 --patience 60 2>&1; echo exit $?"))
got.endswith("exit 0") and record("vol")[2] == "s3" or end(1, "evacuate does not end with the second copy")
end(0, "evacuate waits")
PY
