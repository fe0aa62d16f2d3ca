#!/usr/bin/env bash
# Seven nodes RUN on ext4 while a hard-link snapshot is taken of their folders (TOOL=chown or TOOL=tar for those tools).
# 1.5 s later (WAIT) all lose power, and all return. Needs root and loop devices.
# Right: only a STOPPED node's files make a copy (docs/disks.md), so the cells commit with no operator.
# CONTROL=1 leaves the tool out. STOPPED=1 runs the tool on cleanly stopped nodes, as a cold backup before a reboot does.
. "$(dirname "$0")/../rigs/loops.sh"
inside <<'PY'
from rig import *
tool = {"link": "cp -al {0} {0}.snapshot", "chown": "chown -R root {0}", "tar": "tar --atime-preserve -C {0} -cf - . | wc -c"}[os.environ.get("TOOL", "link")]
c = Cluster(7, os.environ.get("MKFS", "mkfs.ext4 -q -b 4096 -I 256 -N 4096 -J size=8"))
c.found(20)
if os.environ.get("STOPPED"):
    c.kill(c.nodes, signal.SIGTERM)
    time.sleep(1)
sh(" & ".join(f"sync -f {c.data(n)}" for n in c.nodes) + " & wait")
CONTROL or sh(" & ".join(tool.format(c.data(n)) for n in c.nodes) + " & wait")
if os.environ.get("STOPPED"):
    c.drop_marks(c.nodes)
else:
    time.sleep(float(os.environ.get("WAIT", 1.5)))
    c.cut_power(c.nodes)
c.start(c.nodes)
end = time.time() + 45
while (answer := t("promote", "v1", "--server", "s2", "--epoch", 1))[0] and time.time() < end:
    time.sleep(1)
say("promote:", answer)
[say(line) for line in c.alarms()]
answer[0] and say(t("status")[1][-900:])
sys.exit(1 if answer[0] else 0)
PY
