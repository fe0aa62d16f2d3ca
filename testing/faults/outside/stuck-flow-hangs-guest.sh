#!/bin/bash
# The network starts to drop one TCP flow, from a host to its primary, as a faulty link of a bundle does. All other flows work.
# Right: the guest's write is answered within 60 s. CONTROL=1 drops nothing. WAIT=SECONDS waits longer, with a larger LIMIT.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
_, primary, _ = pair("vol")
disk.must_write("B")
flows = sh(f"{h1.inside} ss -Htn state established dst {primary.address}").splitlines()
len(flows) == 1 or end(2, "the host has these connections:", flows)
port = flows[0].split()[2].rsplit(":", 1)[1]
if not CONTROL:
    primary.cut(into=f"ip saddr {h1.address} tcp sport {port} drop", out="accept")
began, logged = time.time(), len(Path("h1-vol.log").read_text())
got = disk.write("C", seconds=int(os.environ.get("WAIT", 60)))
say(f"the guest's write: {got}, after {time.time() - began:.1f} s")
say("connect has logged:", Path("h1-vol.log").read_text()[logged:].strip() or "nothing")
if got != "ok":
    say("a new connection through the same connect:", qemu_io(disk, "read 0 4k", 10).splitlines()[:1])
    end(1, "the guest waits on one dead flow, though its primary can be reached")
end(0, "the guest goes on")
PY
