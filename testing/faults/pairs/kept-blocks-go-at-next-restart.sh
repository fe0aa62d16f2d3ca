#!/bin/bash
# A host writes while Tidepool is down. Both servers lose power, and s1 starts alone from an image.
# An operator trusts it. s2 returns and keeps its newer blocks, as docs/copies.md says
# it does until its folder is removed. Then the new secondary's agent is restarted, and then s2's.
# Right: s2 still has the acknowledged write. CONTROL=1 restarts only s2's.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, s3, h1 = fleet(servers=3)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, M)
epoch, primary, secondary = pair("vol")
(primary, secondary) == (s1, s2) or end(2, "another pair")
time.sleep(2)
sh(f"cp -a {s1.data}/volumes/vol image && rm -f image/blocks.mark")  # Only the counts expose a disk's image.
hide_nodes()
disk.must_write("B", 0, M)
time.sleep(3)
send(signal.SIGSTOP, s1.processes() + s2.processes()), s1.kill(), s2.kill()
sh(f"rm -r {s1.data}/volumes/vol && cp -a image {s1.data}/volumes/vol")
show_nodes()
s1.start()
t("trust-copy vol s1 --accept-loss")
epoch, _, _ = pair("vol", epoch, 60)
s2.start()
until(lambda: "its blocks stay" in s2.log(), 30, "s2 to keep its blocks")
say("s2 has", on_disk(s2, "vol"), s2.log(1))
if not CONTROL:
    s3.stop(), s3.start()
    pair("vol", epoch, 60)
s2.stop(), s2.start()
until(lambda: on_disk(s2, "vol") != "B", 20)
say("record", record("vol"), "| on the disks:", [on_disk(each, "vol") for each in (s1, s2, s3)], s2.log(3))
on_disk(s2, "vol") == "B" or end(1, "the only copy of B, which was to stay until its folder is removed, is erased")
end(0, "B is kept")
PY
