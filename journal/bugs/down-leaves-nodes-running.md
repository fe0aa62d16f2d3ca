# `down` left nodes running after two `up` commands had overlapped

**Found by** a model that followed the runbooks.

**How it showed.** Three `up` commands ran at once. `down` then stopped seven of nine nodes, and exited with 0.

**Cause.** Each command started the node and wrote its process id. The id that stayed could be that of the process which lost the folder's lock and exited.

**Fix.** `up` and `down` take turns, by a lock on `.lock` in the nodes' folder. It is held only while processes are started, stopped or erased, so an `up` that waits for the cluster does not hold up a `down`.

**Tests.** The script `runbooks/down-leaves-nodes-running`. It is a race between processes, and has no Java test.
