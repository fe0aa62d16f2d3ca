# No command reads files that all nodes have set aside

**Found by** a model, with `testing/faults/disks/set-aside-files-stay-unread.sh`.

**How it showed.** All folders were restored from files, and the nodes were started with no reboot, against the runbook. Each set the files aside, and `recover` found nothing.

**Cause.** A log that is behind its mark is void, and the node begins a new one. Recovery asks nodes for the rows of their open logs.

**Open.** No small fix was found. A node would have to open a second store beside its own, and choose among several sets. Or a start would have to keep a void log open, which changes [what a mark proves](../what-a-mark-proves.md) for every restored folder.
Nothing is lost: the files stay, and the [runbook](../../docs/disasters.md#all-nodes-are-empty) moves them back.

**Test.** The script, which is expected to fail. `BY_HAND=1` follows the runbook.
