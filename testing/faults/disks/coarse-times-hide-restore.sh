#!/usr/bin/env bash
# Nodes are given ext4 with inodes of 128 bytes, which keeps whole seconds (root and loop devices are needed). n1's log is saved,
# n1 confirms a promote and crashes with all others, and the saved log is written over its own. It then boots alone.
# Right: it refuses the file system at once, or does not take the folder for its own. CONTROL=1: inodes of 256 bytes.
. "$(dirname "$0")/../rigs/loops.sh"
inside <<'PY'
from rig import *
c = Cluster(mkfs=f"mkfs.ext4 -q -b 4096 -I {256 if os.environ.get('CONTROL') else 128} -N 4096 -J size=8", size="100M")
c.start(["n1"]); time.sleep(10)
if c.running["n1"].poll() is not None:
    print(*c.news()["n1"]); sys.exit(0 if "rounds the times" in (W / "n1.log").read_text() else 2)
c.found(1); c.kill(["n5", "n6", "n7"]); t("repair", "stop"); time.sleep(3)
saved = {file: file.read_bytes() for file in c.data("n1").glob("segment-*")}
code, out = t("promote", "v1", "--server", "s2", "--epoch", 1)
code and fail_setup(out)
c.kill(["n1"])
for file, content in saved.items():
    with file.open("r+b") as log: log.write(content)
c.kill(["n2", "n3", "n4"]); c.drop_marks(["n1"]); c.news()
c.start(["n1"]); time.sleep(10)
line = next(line for line in c.news()["n1"] if " read " in line)
print(line)
sys.exit("BUG: n1 sees only a reboot" if "as after a reboot" in line else 0)
PY
