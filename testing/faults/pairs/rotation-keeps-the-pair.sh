#!/bin/bash
# The cluster's key is rotated under a writing host, and the credentials are replaced one by one, 25 s apart. So each
# two parties have credentials of different keys for a while. Right: no write fails, and the pair stays in its epoch.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch = pair("vol")[0]


def write_for(seconds, step):
    last = time.time() + seconds
    while time.time() < last:
        disk.write("B", seconds=10) == "ok" or end(1, "a write failed after", step, s1.log(), s2.log())
        time.sleep(0.2)
    record("vol")[0] == epoch or end(1, "the pair broke after", step, s1.log(), s2.log())
    say(step)


t("keys add"), t("keys activate --wait 60"), os.mkdir("new")
for whose in "reader hosts --prefix=", "server s1", "server s2":
    t(f"credential issue {whose} --days 1 --out new"), sh("mv new/* .")
    write_for(25, whose)
t("keys retire --force")
write_for(30, "the retiring")
end(0, "the pair and its host went on")
PY
