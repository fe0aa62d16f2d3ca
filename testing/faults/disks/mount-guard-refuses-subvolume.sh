#!/usr/bin/env bash
# A Btrfs subvolume is in /etc/fstab, and is mounted at the path where it also shows in its parent. It holds the data folder.
# Right: the disk is mounted, so the node starts. CONTROL=1 mounts the subvolume at another path. Needs root and mkfs.btrfs.
. "$(dirname "$0")/../rigs/loops.sh"
inside <<'PY'
from rig import *
c = Cluster(7, None)
point = W / "root" / ("other" if CONTROL else "var")
sh(f"truncate -s 400M {W}/images/b && mkfs.btrfs -q {W}/images/b && mkdir {W}/root && mount -o loop {W}/images/b {W}/root")
sh(f"btrfs subvolume create {W}/root/var && mkdir -p {point} && mount -o subvol=var $(findmnt -no SOURCE {W}/root) {point}")
(W / "fstab").write_text(f"LABEL=system {point} btrfs subvol=var 0 0\n")
sh(f"mount --bind {W}/fstab /etc/fstab")
say(sh(f"findmnt -no TARGET,SOURCE {point}").strip())
say(sh(f"timeout 20 ./tidepool node --name n1 --topology {W}/nodes.csv --data {point}/n1 --no-rehearsal 2>&1 | grep ' read \\|mounted'", False))
sys.exit(0 if (point / "n1/store.id").exists() else 1)
PY
