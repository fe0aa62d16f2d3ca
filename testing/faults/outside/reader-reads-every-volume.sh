#!/bin/bash
# A host has a reader's credential that a volume does not name. Right: it reads no block, and is told why, until the key
# readers names it. It is out again once the key no longer does.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1, h2 = fleet(servers=2, hosts=2)
create("vol", "8M")
Disk(h1, "vol").must_write("A")
t("credential issue reader other --prefix= --days 1 --out .")
spawn("other", f"{h2.inside} {ROOT}/tidepool connect vol --cluster other.credential")
until(lambda: sh(f"{h2.inside} ss -Hltn sport = 10809"), 60, "connect")
other = Disk.__new__(Disk)
other.host, other.port, other.volume = h2, 10809, "vol"
other.nbd = opened(h2, 10809, "vol")
other.nbd and end(1, "a host that is not named reads", other.read())
say(said := sh(f"timeout 20 {h2.inside} qemu-img info nbd://127.0.0.1/vol", False))
"readers" in said or end(1, "it is not told why")
t("cas vol readers other")
other.nbd = opened(h2, 10809, "vol") or end(1, "a named reader is not let in")
other.read() == "A" and other.nbd.is_read_only() or end(1, "a named reader does not just read")
t("cas vol readers nobody --expect other")
until(lambda: other.read(seconds=5).startswith("error"), 25, step=1) or end(1, "a former reader reads on")
end(0, "only named hosts read")
PY
