#!/bin/bash
# A volume has copies in two zones, and loses one. Right: the new copy goes to the lost one's zone, and to the primary's only
# once no server there answers.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
import rig
plain = rig.t


def with_zones(words, check=True):
    if "--servers" in words:
        Path("servers.csv").write_text(re.sub(r"(s[24]),z,", r"\1,far,", Path("servers.csv").read_text()))
    return plain(words, check)


rig.t = with_zones
s1, s2, s3, s4, h1 = fleet(servers=4)
create("vol", "8M")
Disk(h1, "vol").must_write("A")
epoch = pair("vol")[0]
s2.kill()
epoch, _, second = pair("vol", epoch)
second is s4 or end(1, "both copies are in one zone")
s4.kill()
until(lambda: record("vol")[2] == "s3", 30) or end(1, "the volume stays on one copy while that zone is down")
end(0, "the copy stays in its zone if it can")
PY
