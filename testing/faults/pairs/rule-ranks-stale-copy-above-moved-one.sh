#!/bin/bash
# The secondary is off, and a host writes B to the only copy. That copy's folder is moved with `cp -a`, marks and all, so the
# volume waits for `trust-copy`, as docs/copies.md says. The operator names the server with the highest last_whole.
# IMAGE=1: the only copy goes back to a disk image that has B, and lacks only a later write.
# Right: the host reads B. CONTROL=1 reads the states before the agent starts again.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, M)
epoch, primary, secondary = pair("vol")
time.sleep(2)
secondary.kill()
disk.must_write("B", 0, M)
disk.nbd.flush()
primary.stop()
if os.environ.get("IMAGE"):
    until(lambda: not sh(f"umount {primary.disk}", False), 20, "umount")
    sh(f"cp {primary.image} images/taken")
    primary.mount(), primary.start()
    disk.must_write("C", 4 * M, M, 60)
    time.sleep(3)
    primary.stop()
    until(lambda: not sh(f"umount {primary.disk}", False), 20, "umount")
    sh(f"mv images/taken {primary.image}")
    primary.mount()
else:
    sh(f"cp -a {primary.data} {primary.disk}/moved && rm -r {primary.data} && mv {primary.disk}/moved {primary.data}")
def ranks():
    return {each.name: each.state("vol")["last_whole"] for each in (s1, s2) if not each.state("vol")["partial"]}
early = ranks()
primary.start()
until(lambda: "is not whole, and serves nothing" in primary.log(4), 60, "the volume to wait")
seen = early if CONTROL else ranks()
say("last_whole:", seen, "| on the disks:", {each.name: on_disk(each, "vol", 0, M) for each in (s1, s2)})
best = max(seen, key=seen.get)
secondary.start()
say(t(f"trust-copy vol {best} --accept-loss"))
got = disk.read(0, M, 60)
got in ("A", "B") or end(2, "nothing is served:", got, s1.log(), s2.log())
got == "B" and end(0, "the rule chose", best, "and the host reads B")
until(lambda: record("vol")[2], 30)
end(1, "the rule chose", best, "and the host reads A. The disks have", [on_disk(each, "vol", 0, M) for each in (s1, s2)])
PY
