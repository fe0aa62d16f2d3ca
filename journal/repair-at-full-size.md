# Repair at full size

## The problem

At 2,000,000 volumes on 126 nodes, [passes over the rows took 2 to 3.6 of the nodes' 18 cores](full-size-cases.md), and a swap cost 2.3 to 6 ms.

## Passes

Each change among the nodes has every node judge all its rows, which is 14,000,000 in all. The floor is one cache miss and seven seats read, or about 0.15 µs a row. Decoding the seats and judging them cost 2 µs.

But rows differ mostly in which nodes have the seats, and hardly in the condition of those nodes. So a pass gives each kind of seat a number, and rows with the same seven numbers share one judgement.
A test compares it with the plain one on random views.

We did not build an index from nodes to cells. It would add about 40 bytes to a replica of 230, and a silent zone touches most rows anyway.
