#!/bin/bash
# A cluster key has leaked. The operator runs `keys add` and `keys activate`, gives the servers new credentials, and runs
# `keys retire --force`. A host whose credential is of the old key opened its volume after `activate`.
# Right: "A credential loses its open connections within 25 s [...] of the retiring of its cluster key".
# CONTROL=1 opens the volume before `keys add`.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol") if CONTROL else None
t("keys add"), t("keys activate --wait 60")
os.mkdir("new"), t("credential issue server --all --days 1 --out new"), sh("mv new/* ."), time.sleep(5)
disk = disk or Disk(h1, "vol")
disk.must_write("A")
pair("vol")
say(t("keys retire --force"))
until(lambda: "ok: epoch" not in t("read vol --cluster hosts.credential", False), 30, "the nodes to refuse the host")
all("ok: epoch" in t(f"read vol --cluster {name}.credential") for name in SERVERS) or end(2, "a server is refused too")
retired = last = time.time()
while time.time() < retired + 70 and disk.write("B", seconds=10) == "ok":
    last = time.time()
    time.sleep(0.5)
say(f"its last write was {last - retired:.0f} s after the retiring", s1.log(3))
last - retired <= 25 and end(0, "it lost its connection in time")
got = sh(f"{h1.inside} timeout 10 qemu-io -f raw nbd://127.0.0.1:{disk.port}/vol -c 'write -P 0x43 0 4k'", False)
say("a new connection:", got.split("\n")[0], "| on the disks:", [on_disk(each, "vol") for each in (s1, s2)])
end(1, "a host of the retired key writes on")
PY
