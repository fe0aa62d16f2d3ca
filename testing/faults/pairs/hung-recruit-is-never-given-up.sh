#!/bin/bash
# The disk of s3, which has no copies, hangs. A volume then loses its secondary, and a new volume that names s3 is opened.
# Right: both get their second copy on the healthy s4 within a minute. CONTROL=1: s3 is dead instead.
# shellcheck source=/dev/null
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, s3, s4, h1 = fleet(servers=4, mkfs="mkfs.ext4 -q", room="100M")
create("vol", "8M")
create("new", "8M", "s1 s3")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch, primary, secondary = pair("vol")
(primary, secondary) == (s1, s2) or end(2, "another pair")
t("cordon server:s4")  # Only so that s3 is the first choice.
if CONTROL:
    s3.kill()
else:
    sh(f"fsfreeze -f {s3.disk}")
try:
    s2.kill()
    time.sleep(5)
    t("uncordon server:s4", False)
    spawn("new", f"{h1.inside} {ROOT}/tidepool connect new --listen 127.0.0.1:12000 --cluster hosts.credential")
    until(lambda: sh(f"{h1.inside} ss -Hltn sport = 12000", False), 30)
    io = subprocess.Popen(f"{h1.inside} qemu-io --image-opts driver=nbd,host=127.0.0.1,port=12000,export=new,reconnect-delay=600"
                          " -c 'write 0 4k'", shell=True, stdout=subprocess.DEVNULL)
    well = until(lambda: record("vol")[2] == "s4" and io.poll() == 0, 60)
    say("vol:", record("vol"), "| new:", record("new"), "| the first write to new:", "waits" if io.poll() is None else "ended", s1.log(5))
finally:
    sh(f"fsfreeze -u {s3.disk}", False)
well or end(1, "the primary still waits for the server whose disk hangs")
end(0, "the primary turned to s4")
PY
