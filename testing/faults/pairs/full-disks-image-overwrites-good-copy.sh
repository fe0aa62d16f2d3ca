#!/bin/bash
# Another program fills the primary's disk, and the pair goes on. An image is taken of that disk in a quiet time. The host
# writes for 10 s more, and 5 s later both servers die. The primary goes back to the image, and both start together.
# Right: B is read, or kept. CONTROL=1 leaves room on the disk.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q -b 4096 -m 0", room="64M")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch, primary, secondary = pair("vol")
time.sleep(3)
if not CONTROL:
    sh(f"for each in 1 2 3; do dd if=/dev/zero of={primary.disk}/filler$each bs=4k; sync -f {primary.disk}; done", False)
time.sleep(3)
sh(f"fsfreeze -f {primary.disk}; cp {primary.image} images/snapshot; fsfreeze -u {primary.disk}")
time.sleep(3)
for _ in range(5):
    disk.must_write("B"), time.sleep(2)
time.sleep(3)
record("vol")[0] == epoch or end(2, "the pair has changed:", record("vol"))
say("the primary has logged:", primary.log(1))
send(signal.SIGSTOP, s1.processes() + s2.processes()), s1.kill(), s2.kill()
until(lambda: not sh(f"umount {primary.disk}", False), 20, "umount")
sh(f"mv images/snapshot {primary.image}"), primary.mount()
sh(f"rm -f {primary.disk}/filler*")
s1.start(), s2.start()
pair("vol", epoch, 60)
got, copies = disk.read(), [on_disk(each, "vol") for each in (s1, s2)]
say("the host reads:", got, "| on the disks:", copies, record("vol"))
"B" in copies or end(1, "an image that is over 10 s older than the last write is not exposed, and B is lost")
end(0, "B is kept")
PY
