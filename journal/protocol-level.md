# One protocol level for the cluster

## The problem

Every reader refuses unknown bytes, so up to 0.3.0 no message and no stored form could grow. New meanings were squeezed
into old fields, and two better designs were dropped because the release before could not read them
([swamped-machine](swamped-machine.md), [drained-too-soon](drained-too-soon.md)). The gate had to be added to a cluster
whose nodes and clients know nothing of it, and must leave a way back.

## Where the level lives

| option | verdict |
| --- | --- |
| A new kind of roster entry | No. 0.3.0 refuses a whole message that has one, so its nodes and clients would stop following the roster |
| A field in the heartbeat | No, for the same reason. And only a node's observers would hear it |
| Each pair of parties negotiates | No. A stored form travels with a cell's state to members that nobody asked |
| A cell | No. A node needs the level at its start, before it can reach any cell |
| Roster settings | Chosen. 0.3.0 stores and passes on any setting, and clients get the level with the roster that they pull anyway |

These were settled by reading 0.3.0, and not built. The entry's version is the level itself, so no late or rival write lowers it.
Each node's version is one more setting, of about 45 bytes: by arithmetic, 135 kB at 3,000 nodes.

## Gossip is not enough to raise it

A node that goes back to 0.3.0 cannot withdraw what it announced. The first idea was to put the incarnation into the
announcement, but a restart without a reboot keeps the incarnation, and that is the usual way to go back. So:

- Gossip only says when to ask. The first node by id then asks every node, and raises the level if all answer, all have it,
  and none knows of a hold. No election is needed, since the level waits for every node to be up anyway.
- Every node asks one random node every 5 s, and publishes "before 0.4.0" for one that does not understand. So each node is asked
  about once in 5 s at any size. Asking a fixed neighbour would fail just when the neighbour is old too.

A node can still answer, stop and come back old in the second before the news reaches it. A second phase, in which each node
first closes its folder to 0.3.0, would shut that window. But a failure halfway would leave nodes that cannot go back in a
cluster whose level is off. And an old program can join on an empty folder at any time, so that state has to be handled anyway.

## An old program after the rise

**On its folder.** A version in `store.id` would give the better message, but it is a second file, whose rewrite would have to
be synced before the first new form is logged. A row in a table that 0.3.0 lacks is ordered by the log itself, and
0.3.0 refuses it with "the log holds a change that only a newer Tidepool can read". The row also keeps the level through a
crash, as the roster's own rows are saved 200 ms late.

**On an empty folder.** Refusing it the roster looked neat, since only joining nodes call themselves newcomers. But it would
answer pings and never announce its new incarnation, so its lost seats would pass for live ones. A new ping method would make
it silent, but a node with a roster refutes its own diagnosis, and would flap. So it joins, is found out by the random question,
and counts as down until a newer program speaks under its name. Until its seats are replaced it votes as a 0.3.0 node does.
From 0.4.0 on, a program that finds a level beyond its own exits.

## Status

`Vitals` cannot grow either, so there is a new method whose answer ends in tagged facts, and readers pass on the tags that they
do not know. An old node's "not understood" used to be dropped like a lost packet; it now reaches the caller, which asks in the old form
at once. Waiting out the 2 s instead would have called every old node silent.
