#!/bin/bash
# A host uses a volume and stops its guest. Its credential is revoked. 40 s later the primary loses Tidepool for 4 s.
# Right: the revoked host can open nothing. CONTROL=1 has no cut.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
spawn("h1", f"{h1.inside} {ROOT}/tidepool connect vol --listen 127.0.0.1:10809 --cluster hosts.credential")
def wrote(letter, seconds):
    disk = "driver=nbd,host=127.0.0.1,port=10809,export=vol"
    return "wrote" in sh(f"{h1.inside} timeout {seconds} qemu-io --image-opts {disk} -c 'write -P {ord(letter)} 0 4k'", False)
until(lambda: wrote("A", 20), 60, "the first write")
pair("vol")
time.sleep(25)
say(t("credential revoke reader hosts"))
revoked = time.time()
time.sleep(40)
CONTROL or s1.cut("ip saddr 127.0.2.2 drop", "accept")
got = [wrote("Y", 4)]
s1.heal()
time.sleep(8)
got.append(wrote("Z", 4))
say(f"{time.time() - revoked:.0f} s after the revocation, it wrote in the cut and 8 s after it:", got, "| on disk:", on_disk(s1, "vol"))
any(got) and end(1, "a host that was revoked long before opens the volume anew, and writes")
end(0, "it opened nothing")
PY
