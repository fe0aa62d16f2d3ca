#!/usr/bin/env bash
# One sector of a stopped node's disk cannot be read. It is in a spare segment, which holds only zeros.
# Right: the node starts and rejoins, with its log or else with that set aside. CONTROL=1 does no damage.
# With mkfs.btrfs, one byte of the image is flipped and the checksum fails. Without it, strace fails that file's reads. Needs root.
. "$(dirname "$0")/../rigs/loops.sh"
inside <<'PY'
from rig import *
btrfs = shutil.which("mkfs.btrfs")
c = Cluster(7, "mkfs.btrfs -q -m single" if btrfs else None)
c.found(20)
c.kill(["n1"], signal.SIGTERM)
spare = next((f for f in c.data("n1").glob("segment-*") if f.read_bytes()[: 1 << 20] == bytes(1 << 20)), None) or fail_setup("no spare")
wrap = ()
if btrfs and not CONTROL:
    stamp = spare.read_bytes()[1 << 20 :]
    sh(f"umount {W}/n1")
    time.sleep(1)
    with (W / "images/n1").open("r+b") as image:
        at = image.read().index(bytes(4096) + stamp)
        image.seek(at + 100)
        image.write(b"\1")
    c.mount("n1")
    say("unreadable:", sh(f"cat {c.data('n1')}/segment-* >/dev/null", False).strip())
elif not CONTROL:
    wrap = ("strace", "-f", "-o", "/dev/null", "-P", spare, "-e", "trace=read", "-e", "inject=read:error=EIO")
for attempt in range(3):
    c.start(["n1"], wrap)
    try:
        code = c.running["n1"].wait(30)
    except subprocess.TimeoutExpired:
        say("n1 runs")
        sys.exit(0 if c.whole(60) else 1)
    del c.running["n1"]
    say("n1 exits with", code, c.news()["n1"][-1:])
sys.exit(1)
PY
