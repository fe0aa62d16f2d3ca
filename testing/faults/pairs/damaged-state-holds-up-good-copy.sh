#!/bin/bash
# Both servers lose power, and the state of one copy is damaged. Both agents start. The other copy has every write.
# Right: it serves. "Any answer will do", and "the wait ends whenever both agents run". CONTROL=1 removes the folder instead.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q", room="64M")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
_, primary, secondary = pair("vol")
disk.must_write("B")
time.sleep(2)
cut_power(s1, s2)
folder = secondary.blocks("vol").parent
for state in folder.glob("state.json*"):
    state.write_bytes(bytes(state.stat().st_size))
CONTROL and shutil.rmtree(folder)
for each in s1, s2:
    each.heal(), each.start()
got = disk.read(seconds=45)
say("the host reads:", got, record("vol"), primary.log(2), secondary.log(3))
got == "B" and end(0, "B is served")
secondary.agent.poll() is None or end(2, "the agent has exited")
end(1, "both agents run, and the whole copy waits")
PY
