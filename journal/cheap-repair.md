# Cheap repair, and one pacer

## The problem

One dead node slowed every volume where CPU was tight. With 36 nodes on 8 cores and 900 operations a second, the p99 went from 5 to 184 ms
while 3,900 seats were replaced, and each swap cost 4.6 ms of CPU. Nine classes with 58 constants set the pace, and some acted only above 32 nodes.
They had been added one by one, since a swap was 31 requests and so a repair could fill any machine.

## The floor

A swap that replaces one dead member needs a promise and a vote from 4 members, a seat from the newcomer, and the new state at 7.

| | Alone | In a wave of w cells that touches p nodes |
| --- | --- | --- |
| Round trips | 3, if the offer travels with the first phase | 3 |
| Messages | 26 with a bare quorum; 40 if all are asked, the driver included | 6p ÷ w |
| Syncs | 12 with a bare quorum; 14 with all. A light promise needs none | 2p ÷ w, and one more for each newcomer |
| Steps on a row | 16; 20 with all | the same |

A step reads and writes a row in a few microseconds, so 0.05 to 0.1 ms is the floor for large waves. The rest is messages and syncs, and on the virtual
machines that we measure on they are dear: 900 client operations a second, of about 16 messages each, keep 2.2 cores busy with the heartbeats. So the cost of a swap is decided by w ÷ p, and
0.2 ms needs some 15 cells for each node touched. A driver among 36 nodes has 3 in the whole of a repair of 3,900 seats. We saw that only after building it.

## What was built

- **Batches.** A driver takes a wave of cells through three steps, with one message to each node for each. One batch is under way to a node at a time, and a
  step that a quorum has made needless is dropped before it is sent. So a slow member gets little but the final states, and gets them in full batches.
- **Only the easy cases are batched:** no rival, a left-over promise, a member behind, a takeover that was never announced. The rest go to the ordinary
  driver, and so does all consensus below protocol level 2. That is why a mixed cluster costs about 40 lines.
- **One gauge**, the lateness of the loop's timers. **One pacer**: the pause before a wave is its size, divided by its task's weight, times the square of the lateness.
  It has no state, so nothing has to converge within a repair of 2 s. A short backlog is spread over 1.5 s, as all drivers start before any gauge has moved.
- **One back-off** for each node, from the time that its last two batches took. An earlier idea was that the loaded node advertise how long to leave it alone. Its trial failed because a
  swamped node cannot answer, and does not know of the queue in its socket. The asker sees both in the round trip, needs no new field, and can do it with old nodes.

## What each part gains

`RepairFigures`, seed 1, in simulated time, with waves of 128. A message takes 50 µs and 0.1 µs a byte, and 36 nodes share 8 cores with 20,000 volumes and 900 operations a second.
The p99 of promotes is 2.8 ms with no repair. Messages include those of clients and heartbeats. The model charges each message as a packet, which is unfair to the first two rows, as the transport packs some.
In the last column 48 nodes take 200 µs a message, and one core six times that.

| | A death: whole, s; messages a swap; p99, ms | Half a zone drained: the same | A death beside a slow machine: all calm, s |
| --- | --- | --- | --- |
| The nine throttles | 4.25; 59; 85 | 11.75; 76; 61 | 54 |
| The new pacer with single consensus, as at level 1 | 4.75; 44; 86 | 10.75; 53; 96 | 29 |
| Batches, and no pacing at all | 2.5; 5.4; 20 | 4.0; 8.3; 33 | 15 |
| Batches and the spread, with no gauge | 3.75; 8.8; 5.0 | 4.25; 8.3; 16 | 20 |
| Batches and the gauge, with no spread | 2.5; 5.2; 16 | 5.0; 9.0; 9.6 | 16 |
| **All** | 3.75; 8.9; 4.6 | 5.25; 9.2; 8.0 | 18 |
| All, but links send without waiting for each other | 3.75; 10.2; 7.3 | 5.0; 10.5; 10.3 | 17 |
| All, but no pause after a late answer | 3.75; 8.9; 4.6 | 4.75; 8.7; 8.7 | 21 |
| All, but moves are published at once | 3.75; 9.1; 4.6 | 4.75; 8.9; 9.8 | 24 |
| All, with waves of 32 | 3.75; 11.9; 4.6 | 5.75; 14.7; 8.7 | 22 |

Batching is most of the gain. Being served last is not enough by itself, because a node's neighbours on a core do not know that its work can wait.
The spread is what helps a short repair, and the gauge a long one. The last column is noisy, so the pause after a late answer is not shown to help at this size. It is kept for
a thousand drivers, by reasoning. In every row of it the slow machine's nodes were taken for silent for a while, though with all parts the dead node's cells were whole after 5 s. It had
too little to spare for its share of the states and the catalog's writes. With half the cost a message it stays up, which `CrowdingTest` checks.

Three deaths 3 s apart at half load are whole 5 s after the last, and took 34. A zone of 120 nodes on 4 cores is renewed in 5 s, and took 14.

## On real processes

`experiments/repair/felt.py`, single runs on a quiet 32-core AMD EPYC virtual machine, with four clusters side by side on 8 cores each. The p99 covers a few seconds, so it is noisy, and the middle
series had a busy host. All histories verified, and nothing went unanswered. The first table has 36 nodes, 20,000 volumes and 900 operations a second, whose p99 is 4 to 5 ms with no repair.

| A death of 3,900 seats | Whole, s | CPU a swap, ms | p99, ms |
| --- | --- | --- | --- |
| 0.3.0 | 6.8 | 4.6 | 184 |
| Batches of 128, no pacing | 4.8 | 2.7 | 143 |
| Paced, calm up to a lateness of 1 ms | 4.8 | 2.8 | 120 |
| Calm up to 0.4 ms, at half the rate | 4.3 | 2.7 | 45 |
| Calm up to 0.5 ms, and the drill compiles the code | 3.8 | 2.3 | 79 |
| That, with waves of 32 | 4.3 | 2.8 | 48 |
| That, with waves of 128 and calm up to 0.25 ms | 4.8 | 2.9 | 40 |

A drain of as many seats went from over 8.8 s and 104 ms to 3.3 s and 70 ms. At a quarter of the pace, in waves of 32, it took 7.8 s at 18 ms.
With 12 nodes on 16 cores and 102,000 seats, 0.3.0 took 21.3 s at 1.54 ms a swap, and batches 10.3 s at 0.60 ms, both with a p99 near 11 ms. That was calm up to 1 ms. At 0.5 ms,
on 8 cores of the busy host, it took 21.3 s. At full size, 126 nodes on 32 cores replaced 116,000 seats in 17.8 s, at 1.7 ms each and a p99 of 37 ms against 3.4.

**The aims of 0.2 ms a swap and of twice the calm p99 are missed.** At 2.3 ms a swap, 3,900 seats in 2 s take 4.5 of the 8 cores, beside 2.2 for clients. No pacer can hide that.
The constants are a compromise between the two aims, and a slower pace does buy a lower p99. Waves have 64 cells, between the two sizes that were measured.

## Wrong guesses

- **That a cheap swap would need no pacing.** See the third row of the first table.
- **That the swaps were the cost.** In a profile of a large repair they were about a quarter, and the catalog's writes about as much, since every shard was rewritten each second.
  Drivers now hold their moves until they are done. In a profile of a small repair the compiler took more than the swaps did.
- **That a gauge fed by heartbeats would do.** One pause then slowed the pass over the table for seconds. Paced work now feeds the gauge itself, and a single sample counts for little.
- **That a node given up would be tried again by itself.** Nothing probed it after it returned, and its seats never moved back. `MendingTest` caught that.

## Not built

| Option | Why not yet |
| --- | --- |
| Have the drill make 1,200 swaps, so that their code is compiled | The last three rows of the table above had it, and so did the other runs at 0.5 ms. It adds seconds of CPU to every start, and its one control run met a busy host (7.4 s, 441 ms), so its gain is not shown |
| Ask only a bare quorum | It saves a fifth of the steps, but few messages, as a wave touches the same nodes. It needs a fallback for each cell |
| Send members the decision and not the state | It halves the bytes of the last step. A member that is behind needs the state all the same |
| Let fewer members drive, so that batches are fuller | The busiest driver would have six times the work. It is the next thing to try for small repairs |
| Leave a move with six members staying to the scrub | By count it is up to half of the messages that are left. But two such moves in a row would add up unseen |

## Limits

- Repair has 8% more lines than before. The throttles went, and the batches came.
- The table is passed over by three cursors, not one: the scanner and catching up obey the pacer, and the scrub has its period.
- Until an upgrade is finished, a swap costs what it did, and clients feel it as they did.
- A promote that meets a cell in mid-swap loses its shortcut, and so does the first after a swap that was abandoned.

## A floor for cells at risk

The independent check ran `chaos-names` on 3 cores that other work also used. Timers ran late for reasons that were not repair's, every node sat at the greatest slowdown, and 12 nodes made 48 swaps a second.
Three disks were lost in 35 s, and 301 cells ended with no quorum. On 4 cores the same files ended whole. The guess that a late loop means "repair less" is wrong when the loss of a cell is the other choice. Cells
that lack two members or more are now slowed by at most 100 times, and not 1,000.
With six busy loops on those 3 cores, two runs each way ended with 896 and 1,161 cells without a quorum before, and 896 and 341 after. So it is no cure.
