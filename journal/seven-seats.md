# A new cell has seven seats

With 3 of 7 nodes down, 50 volumes were created and written. One disk was then wiped and all nodes returned, and all 50 needed `recover`.
A creator named a silent node with a seat of no incarnation, which never votes, and left the rest to repair. So the cell had four real seats and
no slack until three other nodes could be given seats, and its one lost disk was a lost majority.

| Option | Trouble |
| --- | --- |
| Six seats, or any number below seven | Three lost disks leave three seats |
| Create on four, and refuse writes until repair has made seven | The creation itself is acknowledged, and a volume that cannot fail over is worse than none |
| Let an absent node take its seat when it returns | It could not tell a seat that it never had from one that it voted with and then dropped. Three such nodes and one stale member would fork the cell, unless every node kept a row for each cell that it ever dropped |
| Keep a stock of cells whose seats were granted earlier | Placement depends on the volume's racks, most creators live for one command, and unused seats are what clean-up drops |
| **Seven granted seats, and the first state synced on all** | Chosen |

It costs nothing while nodes answer, as a creator already waited for all seven in both steps. A silent node is replaced, for up to ten rounds once four
have answered, where three rounds used to do. The price is that a cluster of exactly 7 creates nothing while a node is down. We found no safe way around that.

## Other ways to have fewer seats

| Where we looked | Found |
| --- | --- |
| Bulk creation, `restore` and `recover volumes` | They share `NewCell`, so they had the fault and have the fix |
| Founding, and a rebuilt shard | They took seven seats, but only four had to sync the state. A seat with no state is dropped once all but three nodes say that they have none. With one holder wiped and three silent, that dropped the other three seats. All seven must sync now, in volumes too |
| An outdated node | It answers offers, but the others count it as down and tell it nothing. Creators now pass it over |
| A full node | It was replaced already, and the creation failed if none could replace it |
| A swap whose install is lost | Sound. The newcomer syncs its seat and the old state before it is named, any proposer carries the new state to it, and it frees the seat only after that generation is decided without it |

Cells that a creator of 0.4.0 makes can still have fewer seats, until repair fills them.
