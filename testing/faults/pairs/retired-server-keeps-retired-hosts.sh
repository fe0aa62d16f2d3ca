#!/bin/bash
# A cluster key has leaked, so the operator runs `keys add`, `keys activate` and `keys retire --force`. The storage servers
# have yet to get new credentials. Right: "A credential loses its open connections within 25 s [...] of the retiring of its
# cluster key", and `--force` "shuts out whoever still uses that key". CONTROL=1 gives the servers new credentials first.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
pair("vol")
t("keys add"), t("keys activate --wait 60")
if CONTROL:
    os.mkdir("new"), t("credential issue server --all --days 1 --out new"), sh("mv new/* ."), time.sleep(5)
disk.must_write("B")
say(t("keys retire --force"))
until(lambda: not t("read vol --cluster hosts.credential", False).count("ok: epoch"), 30, "the nodes to refuse the host")
retired = last = time.time()
while time.time() < retired + 50 and disk.write("C", seconds=10) == "ok":
    last = time.time()
    time.sleep(0.5)
say(f"its last write was {last - retired:.0f} s after the retiring", s1.log(3))
last - retired <= 25 and end(0, "it lost its connection in time")
got = sh(f"{h1.inside} timeout 10 qemu-io -f raw nbd://127.0.0.1:{disk.port}/vol -c 'write -P 0x44 0 4k'", False)
say("a new connection:", got.split("\n")[0], "| on the disks:", [on_disk(each, "vol") for each in (s1, s2)])
end(1, "a host of the retired key writes on")
PY
