#!/bin/bash
# A snapshot is taken of a secondary's disk, and a host writes on while Tidepool is down. Both servers lose power. The secondary
# starts alone on the snapshot, with no bar. Right: it serves nothing, it and `status` say why, and the host reads its last write
# once the primary is back. CONTROL=1 keeps the disk, and bars the primary for good. PROMOTE=1 adds an operator's promote.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.ext4 -q", room="64M")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, M)
epoch, primary, secondary = pair("vol")
time.sleep(3)
hide_nodes()
sh(f"fsfreeze -f {secondary.disk}; cp {secondary.image} snapshot; fsfreeze -u {secondary.disk}")
disk.must_write("B", 0, M)
time.sleep(3)
cut_power(s1, s2)
if not CONTROL:
    sh(f"umount {secondary.disk} && rm {secondary.image} && cp snapshot {secondary.image}")
    secondary.mount()
show_nodes()
epoch = epoch_of("vol")
os.environ.get("PROMOTE") and t(f"promote vol --server {secondary.name} --epoch {epoch}")
secondary.heal(), secondary.start()
got = disk.read(0, M, 25)
say("with the primary off, the host reads:", got, "| record", record("vol"), secondary.log(2))
got == "A" and end(1, "the image was served")
until(lambda: f"waits for {primary.name}" in secondary.log(50), 30) or end(1, "the agent does not say why it waits")
until(lambda: f"Among those: {primary.name}." in " ".join(t("status", False).split()), 40, step=1) or end(1, "nor does status")
say(t(f"bar {primary.name}", False)) if CONTROL else (primary.heal(), primary.start())
disk.read(0, M, 40) == "B" or end(1, "the acknowledged write B is not served")
end(0, "B is kept")
PY
