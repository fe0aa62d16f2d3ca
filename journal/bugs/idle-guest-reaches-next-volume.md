# A guest that was idle since 0.7.0 reaches the next volume of its name

**Found by** a tester, which was a model, with `testing/faults/upgrade/idle-guest-reaches-next-volume.sh`.

**How it showed.** A guest was idle while its `connect` was upgraded, and until its volume was deleted and the name used again on that port. It then overwrote the new volume.

**Cause.** `connect` [notes a port](old-host-writes-into-reused-name.md) when it leads a guest through. 0.7.0 noted nothing, and QEMU connects again only at its next request.

**Fix.** `connect` notes its port as it starts, if any host has ever opened the volume. Unless a node says that the cluster is at level 6, the note stays until a reboot.
The upgrade restarts each `connect` before the level rises, so that covers every guest of 0.7.0. At level 6 the note goes once guests have come and all have said goodbye, as before.

| other way | why not |
| --- | --- |
| Look in `/proc/net/tcp` for a half-closed socket | It misses a guest in another network namespace, and one whose connection was reset |
| Keep every note from the start until a reboot | Nearly every reused name would need another port, in clusters that never ran 0.7.0 too |
| Drop the note at any goodbye | One `qemu-io` through the port would free it, while the first guest is still idle |

**What is left.** If a `connect` of 0.7.0 is replaced only after the level has risen, against the upgrade's steps, another program's goodbye still frees the port.

**Cost.** A reused name needs another port, or the note's removal, in two more cases: the port was in use during the upgrade, or `connect` ran there for an opened volume and no guest came. A start asks a node one more question.

**Tests.** `HostRelayTest.portOfADeletedVolumesGuestIsRefusedToTheNextOfThatName` and `PortMarkTest.norForAGuestOfARelayThatNotedNothing`. The script, and `upgrade/visitor-frees-idle-guests-port`, need 0.7.0 in `OLD`.
