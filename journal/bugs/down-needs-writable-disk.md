# `down` stopped nothing once the nodes' disk was read-only

**Found by** a model that tested the fixes of the tools.

**How it showed.** It exited with 70, and all nine nodes ran on. 0.7.0 had no such fault.

**Cause.** It opened the [new lock](down-leaves-nodes-running.md) for writing first.

**Fix.** If the lock cannot be opened, `down` stops the nodes without it, since no `up` can start any there. `--erase` still fails.

**Tests.** The script `runbooks/down-needs-writable-disk`. It needs a mount, and has no Java test.
