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
    print(log := (W / "n1.log").read_text()); sys.exit(0 if "rounds the times" in log else 2)
c.found(1); c.kill(["n5", "n6", "n7"]); t("repair", "stop"); time.sleep(3)
saved = {file: file.read_bytes() for file in c.data("n1").glob("segment-*")}
code, out = t("promote", "v1", "--server", "s2", "--epoch", 1)
code and fail_setup(out)
time.sleep(1.55 - time.time() % 1)  # The crash and the restore then fall into the second of its last note.
c.kill(["n1"])
for file, content in saved.items():
    with file.open("r+b") as log: log.write(content)
c.kill(["n2", "n3", "n4"]); c.drop_marks(["n1"]); c.news()
c.start(["n1"]); time.sleep(10)
found = "\n".join(line for line in c.news()["n1"] if "finds that" in line)
print(found)
sys.exit(0 if "disk is old" in found or "is a copy" in found else "BUG: n1 votes without its confirmed promote")
PY
