#!/bin/bash
# An image is taken of a quiet secondary. 10 s later the host writes once, and both servers die at once. The secondary goes
# back to the image, and starts 10 s before the primary. Right: B is read, or kept. CONTROL=1 has 3 s between write and death.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch, primary, secondary = pair("vol")
time.sleep(3)
sh(f"cp -a {secondary.data}/volumes/vol image && rm -f image/blocks.mark")  # Only the counts expose a disk's image.
time.sleep(10)
everything = s1.processes() + s2.processes()
disk.must_write("B")
CONTROL and time.sleep(3)
send(signal.SIGSTOP, everything), s1.kill(), s2.kill()
sh(f"rm -r {secondary.data}/volumes/vol && cp -a image {secondary.data}/volumes/vol")
secondary.start(), time.sleep(12), primary.start()
pair("vol", epoch, 60)
got, copies = disk.read(), [on_disk(each, "vol") for each in (s1, s2)]
say("the host reads:", got, "| on the disks:", copies)
"B" in copies or end(1, "an image that is 10 s older than the last write is not exposed, and B is lost")
end(0, "B is kept")
PY
