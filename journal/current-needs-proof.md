# What makes a follow current

## The problem

A [follow](follow.md) was current while half of its feeds had answered in the last 20 s. That was [too little in a cut](bugs/follow-current-behind-cut.md), [too old after one](bugs/follow-current-too-soon.md), and [too much beside drained nodes](bugs/follow-counts-drained-nodes.md).

## Silent feeds

A change is on four members, so the feeds miss nothing while at most three are silent.

| with four or more silent | verdict |
| --- | --- |
| Say `behind` until they return | A dead rack would keep streams behind long after repair has made every cell whole |
| Leave out nodes that are drained, or are taken for dead | Neither shows that they have no seats |
| Take one complete list as proof for good | Cells can be created on nodes that only the follower cannot reach |
| **Repeat the list while they are silent** | Chosen. A complete list shows that every cell has a quorum in reach |

Only the last was built. A list counts for 20 s, and the next begins after 10 to 15 s. Every node passes over its rows for a list, and followers grow with the cluster, so both times are multiplied by the number of whole 64s of nodes.
By arithmetic, with 14 followed servers for each node, a node then makes up to 90 to 180 passes a second if all of them have four silent feeds. That load was not measured.
Beyond 64 nodes the feeds were never a full proof, and a list may come minutes late. A cut that silences four feeds still shows within 25 s, as no list is recent then.

A feed used to count as silent after one lost renewal. With a limit of four that would be the usual state on a lossy link, so it is now asked ten times.

## After trouble

| before the next `current` | verdict |
| --- | --- |
| Forget the feeds' answers when the stream turns `behind` | An answer from early in a long fault would still count |
| List again | A storm's failed reads would make every follower search every node |
| **When the trouble ends, ask each feed and read each volume again** | Chosen |

A read that fails in that roll call starts another, unless overload refused it. Otherwise the reads would feed the overload without end.
On real nodes, 40 such returns to `current` all came after the missing volume. In 0.7.0, 9 of 18 came before it.
