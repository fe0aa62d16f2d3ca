# `remove --lost` counted a wiped node as a survivor

**Found by** a model that tested the operator's tools.

**How it showed.** A node was started on an empty disk, and could not yet reach its peers. Three more members were off, with whole disks.
`remove --lost` took those three out with no warning. Every cell was then lost, and `recover` named a deposed primary.

**Cause.** The members that counted cells took each node's incarnation from their own rosters, which had not heard of the wipe.
And the cells whose first seat was the wiped node's were left to that node, so nobody counted them.

**Fix.** A node gives its incarnation in its vitals, and the asker passes it to all who count (`Question`). No roster is believed before a stop or removal.
The same survey now also wants proof of three other things:

- A node that is cut off, is asking its witnesses or has a replica in quarantine counts as down. If most nodes are cut off, they count, and no stop is safe.
- The members must count as many volumes as the catalog lists. The catalog is asked before and after, so that new volumes do not pass for missed ones.
- A node that would be removed loses the seats of all its incarnations, and not only of the one that the asker's roster names.

The first try counted a cut-off node as down whenever any node was in touch. But a wiped node with no roster does not know that it is cut off.
It alone then counted, and the refusal spoke of 0 volumes.

**Cost.** The request to count grows by 18 bytes for each node of the cluster, and the catalog's sizes are asked for twice. A survey that misses a volume is tried three times.
One quarantined replica takes its whole node out of the count for a removal, and [at first](quarantine-blocks-its-own-mend.md) did so for a stop. A node of 0.5.0 neither gives its incarnation nor heeds the others'.

**Test.** `ProofTest`.
