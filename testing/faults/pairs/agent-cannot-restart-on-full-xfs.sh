#!/bin/bash
# Another program fills the XFS disk of a volume's only copy, and its agent is restarted, with the default socket.
# Right: the agent starts and serves, as it does on ext4. CONTROL=1 uses ext4.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, h1 = fleet(servers=1, mkfs=os.environ.get("MKFS", "mkfs.ext4 -q" if CONTROL else "mkfs.xfs -q"), room="400M")
create("vol", "8M", "s1")
disk = Disk(h1, "vol")
disk.must_write("A")
for name in "ab":
    sh(f"cat /dev/zero >{s1.disk}/{name}; sync -f {s1.disk}", False)
disk.must_write("B")
s1.stop(), s1.start()
got = disk.read(seconds=20)
say("the host reads:", got, "| the agent's exit status:", s1.agent.poll())
got == "B" or end(1, "the volume is not served", s1.log(4))
end(0, "it serves on a full disk")
PY
