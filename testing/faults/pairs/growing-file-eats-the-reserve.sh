#!/bin/bash
# A program on the primary's server has filled the disk, and goes on trying to append, as a runaway log does. The secondary
# is stopped in good order. Right: the host's writes go on. CONTROL=1 stops the program once the disk is full.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q -b 4096 -m 0", room="64M")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch, primary, secondary = pair("vol")
time.sleep(2)
log = open(primary.disk / "runaway.log", "ab", buffering=0)
def fill():
    with contextlib.suppress(OSError):
        while log.write(bytes(4096)):
            pass
def run_away():
    while True:
        fill(), time.sleep(0.002)
fill(), os.sync(), fill()
CONTROL or threading.Thread(target=run_away, daemon=True).start()
time.sleep(2)
secondary.stop()
got = disk.write("B", 0, 4096, 30)
say("the write gives:", got, "|", t("read vol"), primary.log(2))
got == "ok" or end(1, "the primary cannot drop its secondary, and nobody serves")
end(0, "the host went on")
PY
