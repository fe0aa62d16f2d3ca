#!/bin/bash
# Two servers share twelve volumes, and one server dies. Three more volumes are then made, and a host opens each.
# Right: "If one of its servers is down, it starts on the other alone". CONTROL=1 begins with four volumes.
. "$(dirname "$0")/inside.sh"
LIMIT=400 inside <<'PY'
from more import *
from concurrent.futures import ThreadPoolExecutor
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q")
def opens(volume):
    create(volume, "2M")
    port = next(Disk.ports)
    relay = spawn(volume, f"{h1.inside} {ROOT}/tidepool connect {volume} --listen 127.0.0.1:{port} --cluster hosts.credential")
    until(lambda: sh(f"{h1.inside} ss -Hltn sport = {port}"), 60, "connect to listen")
    got = sh(f"{h1.inside} timeout 60 qemu-io -f raw nbd://127.0.0.1:{port}/{volume} -c 'write 0 4k'", False)
    relay.kill()
    return "wrote" in got
old, new = [f"vol-{i}" for i in range(4 if CONTROL else 12)], ["new-a", "new-b", "new-c"]
pool = ThreadPoolExecutor(3)
all(pool.map(opens, old)) or end(2, "a volume did not open")
for each in old:
    pair(each)
s2.kill()
until(lambda: all(record(each)[1:] == ("s1", "") for each in old), 30, "s1 to go on alone")
shut = [volume for volume, opened in zip(new, pool.map(opens, new)) if not opened]
shut and end(1, shut, "did not open in 60 s", s1.log(4), "\n   ", sh(f"tail -1 {shut[0]}.log"))
end(0, "all three opened")
PY
