#!/bin/bash
# A host has the credential of a reader that may only read, and writes to a volume though it is told not to.
# Right: it can read, and its write is refused. CONTROL=1 names it in the key writers, and its write must land.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
t("credential issue reader other --prefix= --days 1 --out .")
t("cas vol readers other")
CONTROL and t("cas vol writers hosts,other --expect hosts")
spawn("other", f"{ROOT}/tidepool connect vol --cluster other.credential")
until(lambda: sh("ss -Hltn sport = 10809"), 60, "connect to listen")
other = nbd.NBD()
other.set_strict_mode(0)
other.set_export_name("vol")
other.connect_tcp("127.0.0.1", "10809")
letters(other.pread(4096, 0)) == "A" or end(2, "the reader cannot read")
with contextlib.suppress(nbd.Error):
    other.pwrite(b"B" * 4096, 0)
got = disk.read()
got == ("B" if CONTROL else "A") or end(1, "the volume's own host reads", got)
end(0, "the volume's own host reads", got)
PY
