# A guest that was idle since 0.7.0 reaches the next volume of its name

**Found by** a tester, which was a model, with `testing/faults/upgrade/idle-guest-reaches-next-volume.sh`.

**How it showed.** A guest was idle while its `connect` was upgraded, and until its volume was deleted and the name used again on that port. It then overwrote the new volume.

**Cause.** `connect` [notes a port](old-host-writes-into-reused-name.md) when it leads a guest through. 0.7.0 noted nothing, and QEMU connects again only at its next request.

**Open.** The upgrade's steps have each idle guest read a block. `connect` could instead look in `/proc/net/tcp` for a half-closed socket towards its port, but that would serve only the guests of 0.7.0, and miss those in another network namespace.
Noting every port at the start would make each reused name need another port.

**Test.** The script, which needs 0.7.0 in `OLD`.
