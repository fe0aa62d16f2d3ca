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
In `GossipAtScale` with 2,800 nodes, each sends 2.4 MB until all are ready, where it was 1.8 MB, and that takes 0.76 s, where it was 0.77 s.
At 1,000 nodes the roster's and the detector's idle traffic was unchanged, at 5.8 messages a second. The question below adds 0.4.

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

## On real processes

`interop/upgrade` from 0.3.0, with 9 nodes, 28 callers over HTTP, gRPC and Java clients of both releases, and 3,000 idle volumes.
It had 4 or 5 cores of a machine whose load average was about 75, so its waits say nothing of Tidepool.

| run | steps | operations verified | unanswered among them |
| --- | --- | --- | --- |
| `rolling` | hold; all 9 forward; 4 back; the hold lifted, and the level stayed; those 4 forward; the level rose | 56,817 | 0 |
| `cold` | all 9 at once; the level rose by itself | 9,603 | 0 |

In both, 0.3.0 then refused a node's folder, which 0.4.0 opened again with its seats. Started on an empty folder, 0.3.0 was shown as
outdated with no cell short of members within 22 and 29 s of the node's stop. All idle volumes were read back.

## An outdated node that kept its seats

At 920828e, the last step of `interop/upgrade rolling` waited in vain until an old program on an empty folder had no seat. Creators went on placing cells on that node,
and repair never told it to drop them. Creators now skip an outdated node, and repair sends it the state that unseats it.

## Level 3, and the end of level 1

0.5.0 upgrades only from a finished 0.4.0, so the code for programs of 0.3.0 is gone: the second form of the vitals, the random question, and the branches for level 1.
A data folder at level 1 must still open. With those branches gone, a node on one would store ticks and propose fences beside nodes that cannot read them.

| option | verdict |
| --- | --- |
| Refuse every folder at level 1 | Stored data would need an old program to be read |
| Raise the level to 2 at the start | One wrong restart would close the way back for the whole cluster, and have its other nodes count as outdated |
| **Ask every node first** | Chosen. Any earlier release, or a hold, stops this node. Otherwise the level rises to 2 once a majority has answered, so that one dead machine does not block it |

Until then the roster is not ready, which keeps ticks out of the folder. `UnfinishedUpgradeTest` has each case.
A node of 0.3.0 that is silent during the question and returns later is no longer noticed.

Unlike 0.3.0, the release 0.4.0 opens its log, and writes to it, before it reads the level. So the check no longer asks that a refused folder keeps its bytes.
It asks that the new program finds the log whole, and that neither release ever takes the other's folder for a copy.

`testing/interop/upgrade rolling` from `5428508` passed on 2 cores: 156,754 operations were verified, over HTTP, gRPC, Java clients of both releases
and agents of 0.4.0. Every call of a Java client or an agent on the lasting volumes was answered, and all 3,000 idle volumes were read back.

## Bars and revocations before the level rises

Nodes of 0.4.0 veto nothing for a barred server, and take a revoked server's tokens.

| option for `bar` | verdict |
| --- | --- |
| Succeed if every cell has four upgraded members | This was built first. Repair may seat an old node afterwards, and any node may go back |
| Succeed if every node is upgraded | A held upgrade can still go back |
| **Hand the volumes over, and report unknown until level 3** | Chosen. Its cost is that a wiped server stays out until the upgrade is finished |

`credential revoke server` exits with 4 for the same time. A Java client of 0.5.0 does not learn the level, and leaves the check of the attach after a failover to the
members. So clients are upgraded last. Keyed attaches, which are all those of gateways and agents, still look the server up first.

## An `unknown` in a rolling upgrade

One rolling upgrade at 78dc6c7 failed its check that every Java call is answered, on one promote. Another caller, acting as the same server, had been granted that promote 46 ms before, and an attach was decided while this one ran.
We infer that its claim of a takeover then met that later epoch. A takeover carries no id, so it could not tell whether its own claim had caused it, and said `unknown` after 10 ms. 0.4.0 has the same rule, and a repeat is refused.

That reply is true, so the check was wrong. It now passes over exactly this case: a promote that ends as `forgotten` within a second, while the same server's same promote was granted to another call and the volume has moved on. A second reader asked for that last condition.
