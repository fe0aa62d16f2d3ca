# The asking side: fewer rounds and requests

[The protocol](../docs/protocol.md) has the rules that came of this. Simulated figures are from `Crowd` (seven nodes that
spend 0.2 ms on a request, one-way delays of 0.1 to 1 ms, no time for a sync) and from `RoundsTest`.

## The proposer's own CPU was not the problem

A promote cost its client 140 to 200 µs, and we set out to take half of that from the path between `promote()` and the socket.
A profile of 327c4ec's client loops (9 nodes; a storm, a burst and puts; 3,424 samples) put it elsewhere:

| share of the loops' time | % |
| --- | --- |
| sending, with the kernel | 34 |
| the cipher, of which setting it up 13 | 18 |
| receiving, the loop, and the rest of `transport` | 23 |
| `driver`, `volumes`, `rpc`, `wire`, `cell`, `client` and the load generator | 25, no class above 3 |

The rewrite keeps the seven members in one array, decodes a state once for all replies, and counts nothing before a majority
has replied. With replies made up in the same thread, half for each copy, the best of 12 passes of 50,000 on a busy machine:

| `Driver.submit` to the outcome, with the harness | µs with C2 | µs with C1 only | garbage, KB |
| --- | --- | --- | --- |
| 327c4ec | 3.3 | 12.2 | 10.6 |
| the rewrite | 3.2 | 6.3 | 7.3 |
| and all that follows | 2.5 | 8.0 | 7.5 |

The last two rows differ by less than the noise. So the rewrite helps code that is not yet fully compiled, and saves a few µs at
best. We did not go on to pooled timers or a decoder with no objects. What a client pays for is datagrams.

## Attach in one round

This shortcut gave two wrong answers, and [0.6.0 dropped it](bugs/attach-of-unknown-server-granted.md).

| option | verdict |
| --- | --- |
| Members carry the promote's promise into the next slot, as in Multi-Paxos | Not built. It keeps a row for each promoted volume, needs every member upgraded, and outbids repair's first try at the very cells that lost a member |
| The primary owns the lowest ballot while there is no secondary | Unsafe. "The primary" may be two processes, or two gateways, with two values |
| **The maker of the promote's slot owns it** | Chosen. Members need no rule. For a takeover they say which request cast their vote |

An attach goes from 2 round trips and 35 datagrams to 1 and 21, not counting the look-up of its new secondary. If repair takes the slot first it costs 3, so the ballot is
kept for only 10 s. The price is that a process holds a ballot for seconds, which widens the
[window for memory snapshots](memory-snapshots.md#the-ballot-in-use). The same check of the clock guards it.

Spin finds two owners if a proposer that adopted the value may keep the ballot, or one that only saw the takeover's votes. Our
first run with old disks failed too: the model went on counting a cast from before a restore. That is the known limit for votes,
and the count is now cleared like theirs. The simulator catches the first of these bugs at seed 1. It had not caught "the ballot
is kept beside a secondary" when we stopped it after some minutes, so `RoundsTest` has that story. It takes a split of 3 to 4.

## Five votes

4,000 promotes by primaries within 200 ms, and only this change:

| clients | requests, before and after | p99, ms |
| --- | --- | --- |
| 40 | 56,004, 48,126 | 1,397, 1,195 |
| 400 | 61,850, 53,566 | 1,483, 1,272 |

It applies only once a member reports a queue. At 10% loss each way, two of five exchanges fail 24% of the time and four of seven
3%, so calm nodes are all asked. We expected the same gain for ordinary writes, and got a loss: a flood's goodput fell from 2,505
to 2,030 a second, with ten times the repeats. The limiter already asks only four for their promises, so there is no fifth to
hear from. We suspect that, but did not trace it. Ordinary writes still ask all seven.

## Writers of one volume

Random back-off let newcomers keep winning while the unlucky doubled their pauses. The round of a ballot was free to carry
something, and now carries the work's age. The oldest wins, and a loser learns how much older the head of the line is, which is
about how long it has left to wait. 1,000 writes a second, p99 in ms for two seeds:

| design | 10 writers | 100 | 600 | longest of 20 attaches beside 100 |
| --- | --- | --- | --- | --- |
| 327c4ec | 504, 714 | 3,317, 3,258 | 7,314, 7,353 | 2,143 |
| sleep 40 to 80% of the difference, at most 400 ms, and up to 2 phases | 45, 44 | 333, 371 | 6,992, 7,412 | 7 |
| 60 to 90%, at most 4 s, and up to 4 phases | 57, 61 | 338, 346 | 3,109, 3,263 | 7 |
| 60 to 90%, at most 4 s, and up to 1 phase | 47, 46 | 333, 342 | 5,095, 6,023 | 11 |

The first run on real processes met a machine at a load of 100, where slots all but stopped for 5 s, and the backlog never cleared.
After a stall all work is old, so writers slept while the cell was idle. The sleep is now at most 64 phases, and the random part doubles
for as long as no slot closes. In 6 s of ten writers with a stall of 2 s, the median went from 479 to 82 ms. The table's
figures became 44 and 45, 335 and 349, 5,151 and 5,175, and 6.

The wait is now the number of writers times one slot, so it grows with the network:
at one-way delays of 0.6 to 3 ms it is 135 and 1,021 ms (327c4ec: 2,210 and 6,249).

To do better, writers must share slots. Forwarding them to one member would, but a write whose member dies would then be in doubt.
Members could hand each winner the losers' commands, but a loser would have to find its receipt within 64 writes. Neither was built.

## A promote without the keys

Each of seven replies brought the whole state, which for a full cell is 7 to 14 fragments that must all arrive. A promote of a cell
with 8,000 bytes of keys now receives under 300 bytes from each member. A second small proposer for promotes would have been simpler to
make safe, but is Paxos written twice. So the one proposer takes an outline, and falls back to the whole state for anything unusual.
A cell whose last write is still open therefore does fetch its keys, and so does a promote with a key.

The request has one more byte, which 0.3.0 answers with "not understood". Asking again costs a round trip during an upgrade, and
saves the client from having to know the cluster's level.

## On real processes

Nine nodes, with the workloads of [experiments/rounds](../experiments/rounds), on a 32-core machine at a load of 35 to 100 from
other work. These are single runs, all verified. They show a direction, and not whether the aims are met.

| waits in ms: p50, p99 | 327c4ec | now |
| --- | --- | --- |
| ten writers, side by side at a load of 65 | 32, 1,462, and 34 `unknown` | 177, 471, and none |
| ten writers, with the last change to the sleep, at a load of 37 | | 16, 92 |
| a hundred, likewise; their three attaches took at most 17 | | 183, 489 |
| promotes of full cells at 10% loss, side by side at a load of 70 | 15, 275 | 27, 194 |
| the same at a load of 43 | | 4, 62 |
| of empty cells, at a load of 68 | | 5, 67 |

The median of the writers rose, as it does when a line replaces luck. Two runs each of ten and of a hundred writers, when plain puts
took up to 0.1 to 1.2 s at p99, had p99s of 1.4 to 9.7 s. No run was on a quiet machine, and none met the aim of 50 ms for ten.

## Smaller changes

- **The lifted ballot** takes a promote after a power cut from 3 round trips to 2. If neither the rebooted seats nor the others
  are a quorum it is still 3, and the first now waits for a sync.
- **Old replies** are asked for again after 1 s, which [the model](reboot-model.md) needs. With a fixed limit, two members that each
  answer only every few seconds would never be counted together, so it doubles. The age counts from when the reply was read, and so
  misses a client that was paused with replies in its socket.
- **The look-up of an attach's secondary** asked two more members after 4, 8, 16 ms and so on, which behind a queue of 200 ms made
  12 requests, nearly as many as the attach. It now waits 250 ms after the first four.
- **A burst** was refused as a flood once it had lasted 3 s, however little was left. It must now also fail to shrink fast enough
  to end within 9 s. A burst of eight seconds' worth of reads is served whole.

## Rejected on paper

- **Puts in one round.** A kept ballot would outrank the takeover, and so cost the secondary its one round. A fast quorum of seven
  is safe beside the takeover's four, but 0.3.0 clients take any four equal ballots for a decision, and it fails with one member down.
- **Holding the decision of a put or an attach.** The next takeover would find the slot open, and take two rounds.
- **A deposed primary answered by one member.** The refusal would be right, but the record that comes with it could be stale.

## Details as of 0.7.0

When proposers compete for a slot, their ballots decide who goes first:

- A promote picks a ballot far above any that it has met, and an attach picks one half as far above.
- Any other write numbers its ballot by the milliseconds that it has waited, so a volume's writers are served oldest first.
- A promote or attach that is bound to be refused picks its ballot like any other write.

A member that is past a request's epoch promises nothing, so a deposed primary disturbs nobody.

Busy writers cannot starve a promote or an attach. Members carry their promise to it into the next slot, and other writers give way to it.
Its ballot says how slow its proposer is: the longer of the proposer's last round trip and the time that the request has waited.
Other writers give way for three times that, plus 20 ms. They give way for at most 5 s in one slot, however often the promote is repeated, so a promote that dies holds them up no longer than that.

A proposer that has not written to the volume in the last 5 s, such as repair, gives way for at most a third of its timeout.
A writer outbids any other kind of promise once that promise has stood for 1 s, or for a quarter of the writer's timeout.
