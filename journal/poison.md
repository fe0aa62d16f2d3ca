# A bug costs one cell

## The problem

All seven members of a cell run the same code. In 0.3.0 any exception on the loop halted the node, so one request that hit a bug
halted seven nodes, each a member of thousands of other cells. If the cause was in a stored row, each restart met it again in its
first pass over the table, and repair would have offered that row to the next nodes.

## Options

| option | verdict |
| --- | --- |
| Catch everything at the top of the loop | No. Nothing says which cell it was, or whether the log and the tables still agree |
| Drop the replica | No. Seven members would each drop theirs, and the volume would be lost to a bug that a later release mends |
| Answer as if the node had no seat | No. Repair would replace the member, and so carry the state on, and `explain` would advise a recovery |
| Refuse the one request, and hold nothing against the cell | Not enough. Repair's own tasks would go on offering the state to other nodes, and a client's retries would throw again and again |
| Store the quarantine | No need. Whatever is stored throws again after a restart, and is caught again. It would also have been a new stored form |
| **Keep the rows, and refuse all work on the cell** | Chosen. To the protocol that is a member that is down, which is always safe |

Repair goes by the health of nodes, so it sees nothing to mend, and a quarantined member starts no task since `Replicas.get` hides the row from it.

The first design kept a quarantine until the next start. But then one bad `put` would cost a volume its failovers until four nodes
had been restarted. So it ends after 30 s if the rows can be read. A limit on quarantined cells, past which the node halts, looked
prudent too, but a low one turns "the same bad request to 100 volumes" back into the loss of every node. It is 65,536, only to bound memory.

## What still halts

A change is safe to abandon only before its first write. `Replicas.learn` used to read the old pledge between its two writes, and
now does all that can throw first. An exception from the store itself is turned into an error that nothing contains. So are the JVM's errors,
and exceptions in code that is not one cell's: gossip, health, witnesses, the catalog's services, and repair's queues.

Only a node process and the Java client contain faults. Tests and the simulator pass a handler that throws them on.
The simulator's own way to kill a machine in the middle of a write was an exception, which the new code took for a fault of the store. It is an error now.

## What was seen

Nine processes and 200 volumes, with a throw planted in the nodes' `Transaction` for one key:

| step | result |
| --- | --- |
| The put over HTTP, so in a node's proposer | It ended as unknown, and the volume's next put was `ok` |
| The put from a client without the fault | All 7 members threw as they applied it. The log, `status`, `explain` and the metrics showed them; no node halted, and no seat moved |
| Promotes of the 198 other volumes meanwhile | All granted |
| 33 s later | The volume's promote was granted, and the put was there |

The stored kind was a release that throws when it reads one volume's state, started on all nine nodes. Its seven members quarantined it.
One of them was then stopped: repair made 205 swaps, none in that cell, and the two other nodes never met the state. The other 199
volumes' promotes were granted, and this one's too after going back. `QuarantineTest` does the same with a cut row.

The cost is one test of an empty map, and a `try`. A promise, a vote and a decision on a store in memory, with six listeners, took
1.47 to 1.61 µs before and 1.26 to 1.64 µs after (three runs each, the best of 25 passes of 100,000, on a busy machine). A request costs a node over 50 µs in all.

## Left open

- The counts of cells by slack take a quarantined member for a voting one. The headline and `explain` say so, but `what-if` does not.
- A cell whose state no release at hand can read cannot be deleted or recovered, since its members refuse to say that it is lost.
- Callers see `overloaded` from a quarantined cell, and `no_majority` after a fault in their proposer. Neither names the bug.
- A node with an unreadable row refuses recovery's searches that meet it, and leaves that volume out of its answer to a server's search.
- A listener that threw may leave its own count of that cell wrong until its next pass.
- A row that cannot be read is left out when a rebooted node and its partners exchange votes.
