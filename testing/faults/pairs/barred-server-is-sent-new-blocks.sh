#!/bin/bash
# A secondary is stopped and barred. A host then writes, and the barred server starts again within a minute.
# Right: it is sent no blocks. CONTROL=1: it was killed, and not stopped in good order.
# shellcheck source=/dev/null
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
epoch, primary, secondary = pair("vol")
secondary.kill() if CONTROL else secondary.stop()
until(lambda: record("vol")[0] > epoch, 10, "the failover")
say(t(f"bar {secondary.name}"))
disk.must_write("B")
secondary.start()
until(lambda: secondary.log(99).count("Supervising") == 2, 30, "the barred server's agent")
until(lambda: on_disk(secondary, "vol") == "B", 15)
time.sleep(2)
say("the barred server has", on_disk(secondary, "vol"), "|", t("read vol"))
on_disk(secondary, "vol") == "B" and end(1, "the barred server was sent what the host wrote after the bar")
end(0, "it was sent nothing")
PY
