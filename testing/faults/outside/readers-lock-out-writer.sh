#!/bin/bash
# 100 idle read-only connections are open to a volume, as when many guests share an image. Then its writer connects.
# Right: the writer is served within 30 s. Readers may be turned away for that. CONTROL=1 has 50 readers.
# It needs a QEMU with the fix of CVE-2024-7409, such as Debian's 7.2.22.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1, h2 = fleet(servers=2, hosts=2)
t("credential issue reader viewers --prefix= --days 1 --out .")
create("vol", "8M")
t("cas vol readers viewers")
disk = connect(h1, "vol")
"wrote" in qemu_io(disk, "write 0 4k") or end(2, "the first write")
pair("vol")
spawn("viewers", f"{h2.inside} {ROOT}/tidepool connect vol --listen 127.0.0.1:10900 --cluster viewers.credential")
until(lambda: sh(f"{h2.inside} ss -Hltn sport = 10900"), 60, "connect to listen")
readers = []
while len(readers) < (50 if CONTROL else 100) and (reader := opened(h2, 10900, "vol")):
    reader.is_read_only() or end(2, "a viewer may write")
    readers.append(reader)
len(readers) >= 50 or end(2, "only", len(readers), "readers came in")
say(len(readers), "idle readers are connected")
began, logged = time.time(), len(Path("h1-vol.log").read_text())
got = qemu_io(disk, "write 0 4k", 30)
say(f"the writer, after {time.time() - began:.1f} s:", got.splitlines()[:1] or "no answer")
if "wrote" not in got:
    say("its connect has logged:", Path("h1-vol.log").read_text()[logged:].strip() or "nothing")
    readers.pop().shutdown()
    say("with one reader less:", qemu_io(disk, "write 0 4k", 10).splitlines()[:1])
    end(1, "idle readers keep the writer out")
end(0, "the writer is served")
PY
