# A swamped machine

The throttles on this page were [replaced by batches and one pacer](cheap-repair.md).

## The problem

On [1,000 machines](scale.md#a-thousand-machines), a rebooted zone was 96% renewed after 105 s and whole after 340. Four machines were about twice
as slow as the rest, and their cores stayed full. Their nodes were found silent and came back every few seconds, and thousands of cells that need all seven
waited for them. This was the fault of the first run at full size, which [the pauses](many-drivers.md) had only eased.

## Seeing it

Our simulation of shared cores had 144 nodes of 580 seats each, and got through with a core four times slower. What it lacked was many drivers with few cells each.
A throwaway variant had 450 nodes, and only the 15,000 cells that have a seat on one slow machine, 5,000 for each of its three nodes. There a message takes 0.7 ms, twice
what we estimate for the ordinary machines. It never recovered.

Counting that machine's messages showed a loop. A node is found silent, drivers spare it, it recovers, and **all of them hear of its return in the same
moment**. A return cleared their limits, since a node that was away should be renewed at once. Offers then came faster than it could answer within their 1 s,
and were wasted. Each driver has only a few cells with the node, so halving its own window taught it nothing.

## What was tried

Single runs, seed 1. Times are until all cells are whole.

| | 0.7 ms a message | 1.1 ms |
| --- | --- | --- |
| As it was | not in 400 s, and silent for 149 of them | not in 400 s |
| Drivers rest from a node that misses offers or flaps | no progress in 120 s | hardly any in 200 s |
| And move no cell onto it | two thirds done in 110 s | hardly any in 200 s |
| And ask it nothing about abandoned offers, and it slows its own catch-up | 70% done in 120 s | 44% in 130 s |
| **And it is not sent states of cells in which it has no vote** | 135 s; 201 and 133 on two more seeds | 253 s |

The second and third rows still had the scrub on. It was then turned off, because in this model every scrubbed cell touches the slow machine, where really one in 130 does.
With a machine of ordinary speed, the fourth row took 72 s against 77.

A rest is a random time within a span that doubles with each bad sign. The span is the time that the node needs for all its seats, so it is capped at 2 minutes,
and does not grow further with the cluster. Flapping counts for more than a missed offer, because gossip tells it to every driver without a packet to the node.

`RepairFigures` at 144 nodes, on seeds 21 to 23:

| a zone is rebooted: whole, s | b4fa15b | with the rests |
| --- | --- | --- |
| All cores alike | 27, 24, 26 | 24, 23, 25 |
| One core four times slower | 135, 145, 95 | 68, 51, 89 |
| Six times slower | not in 200 | not in 200 |

A drain was unchanged.

## On real machines, no gain was shown

We tried to make the stall on 100 one-core machines, with 280 nodes and three busy loops on one machine of the rebooted zone. It did not come.
One run each, on the same machines: b4fa15b was whole after 112 s, and 4f7994b after 115. Both verified. Busy loops may be a poor model, as Linux
favours a node that wakes over them, and 280 drivers are few. So the cure rests on the simulation, and the machines show only that it costs little.

## Not built

| option | why not |
| --- | --- |
| The slow node drives its own renewals, and so paces them | Driving a swap takes about six times the messages of being asked |
| It hands out appointments, as hints in refusals | A refusal costs it a packet too, and follow-ups, moves and hand-overs would each need the same |
| It gossips that it is starved | 0.2.0 would not understand the diagnosis, and a whole rebooted zone is starved at first |

## Wrong guesses

- **That its own catch-up was the cause.** In a large cluster that is one request for nearly every row, begun again after each silence. It was a quarter of the messages,
  but at 0.7 ms, holding it back changed nothing (151 against 154 s). At 1.1 ms it was nearly half, and is now paced.
- **That resting from offers would be enough.** Follow-ups, moves and the catch-up then kept the node down by themselves.

## Limits

- A cell with no slack that needs a flapping node can now wait up to 2 minutes for its next try, even if the flapping came from a link.
- A machine that takes 330 messages a second for four nodes still stalls its cells.
