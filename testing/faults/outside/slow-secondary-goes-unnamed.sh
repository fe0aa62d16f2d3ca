#!/bin/bash
# Each sync of a secondary's disk takes 3 s, so each of the guest's writes does. A third server is idle and sound.
# Right: within 60 s the writes are quick again, or `status` or a new line of an agent's log names the slow server or its disk.
# CONTROL=1 leaves the disk quick.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
with_slow_disks()
s1, s2, s3, h1 = fleet(servers=3)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
pair("vol")[2] is s2 or end(2, "s2 is not the secondary")
time.sleep(3)
logged = {each: len(Path(f"{each.name}.log").read_text()) for each in (s1, s2)}
news = lambda: "".join(Path(f"{each.name}.log").read_text()[at:] for each, at in logged.items())
slow(s2, 0 if CONTROL else 3000)
began, waits = time.time(), []
while time.time() - began < (10 if CONTROL else 60):
    at = time.time()
    disk.must_write("B")
    waits.append(round(time.time() - at, 1))
    time.sleep(0.2)
status = t("status", False)
say("the last writes took", waits[-5:], "s. The record is", record("vol"))
say("status:", status.splitlines()[0], "The agents have logged:", news().strip() or "nothing")
min(waits[-3:]) < 1 and end(0, "the writes are quick")
re.search(r"\bs2\b", status) or re.search(r"\bs2\b|disk", news()) or end(1, "nothing names the server that slows the guest")
end(0, "the slow server is named")
PY
