# The hand-over

## The problem

A swap is decided by the old members. The newcomers have only the state that came with the offer of their seats, and cannot vote until the decided one
arrives. Thirteen bugs lay in or near that window, because each part had its own idea of when a move was over. The driver waited for a majority of the
new members. A leaver told the catalog as soon as it heard of the decision. `drain` waited for the catalog alone, lists skipped the leavers' rows,
and clients forgot the leavers once they had the new location. Only the driver's memory, and one try by each newcomer, finished the move.

## The rule

A former member is needed until four of the new members have synced the decided state, and the catalog has their location. It holds that state on disk,
so it is the one that sees to both (`Handover`). The proof is kept only in memory: a start just proves it again, and no stored form changes.

A draining node counts every row in its table, less those that it has proved needless. So a kind of row that nobody thought of holds a drain up,
where it used to be overlooked: an open offer, a seat with no state yet, a deleted cell whose name is not free, a row that cannot be read.

A node on an empty or old folder cannot count the seats of its real disk. So the commands also ask every node whether one of its cells names
a drained node under an earlier incarnation (`FormerSeats`). A cell may have no member left to say so, so they then go through the catalog (`ListedSeats`).

The simulator's `Retirement` drains all members of a volume or shard, cuts them off from the newcomers at the vote, and restarts some. It checks the rule
at the moment when each node counts 0.

## Options

Those without a number were rejected on paper.

| Option | Trouble |
| --- | --- |
| Store the driver's hints | A new stored form, and the driver can still die for good. A client that finishes the slot has no hints |
| Only the newcomers ask again | They cannot tell `drain` anything. It is done as well, since nobody may have heard of the decision |
| A drain waits for the clean-up's proof, from all seven members | One dead newcomer holds it up. Four members with the state can give it to the other three |
| Send a `Disown` with each move, against a late claim | Shards ignore it there, and it would defeat creators whenever a node dies |
| **Every leaver installs and publishes** | Seven batched steps and a publication more for each seat that leaves a running node |

A cell's location is still published early by its newcomers, and by nodes of 0.5.0. So clients no longer depend on the order.

## Moves that everybody forgot

| Option | Trouble |
| --- | --- |
| A shard looks for cells whose nodes are gone | It must ask every node about each such cell, in every outage |
| After a start, publish every cell that ever moved | Tried. A renewal raises the generation too, so a zone's reboot would rewrite every shard |
| **After a start, look them up, and publish those whose nodes differ** | One look-up for each moved cell, once the node's cells are mended. Unpaced, that kept a crowded zone's renewal from ending in `ZoneRebootTest`, so it slows down under load |

## Limits

- A shard is driven by its own members. While its former members cannot reach any new one, its move is carried over only once [a caller wants the shard](bugs/moving-shard-waits-for-heal.md).
- `repair stop` stops hand-overs too. Clients still carry a volume's state over.
- A draining node takes no new seat, so a rollout does not try its canary there.
