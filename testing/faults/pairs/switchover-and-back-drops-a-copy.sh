#!/bin/bash
# A switchover is granted, and so is a second one that undoes it at once. Nothing fails.
# Right: the volume keeps both copies, and nothing is copied. CONTROL=1: the second comes 3 s later.
# shellcheck source=/dev/null
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "64M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch, primary, secondary = pair("vol")
def switch(server, epoch):
    body = json.dumps({"volume": "vol", "server": server.name, "epoch": epoch})
    say(sh(f"curl -sf --unix-socket {next(server.data.glob('*.sock'))} http://localhost/v1/switchover --json '{body}'"))
switch(primary, epoch)
until(lambda: record("vol")[0] > epoch, 10, "the first switchover", 0.002)
time.sleep(3 if CONTROL else 0)
switch(secondary, epoch + 2)
began = time.time()
time.sleep(0.2)
disk.must_write("B")
say(f"the host waited {time.time() - began:.1f} s")
time.sleep(6)
say(t("read vol"), s1.log(4))
epoch_of("vol") == epoch + 4 or end(1, "a healthy copy was dropped, and is copied again in full")
end(0, "the pair is kept")
PY
