# Leaders and lives at the fleet's density

## The question

Leaders and lives were measured on one machine, where 36 large nodes put many cells into each datagram and each sync.
On a fleet a node has 5,000 seats and hundreds of partners, and [the prototype gained no time there](what-helps-a-fleet.md). One machine cannot say:

1. What do a promote and its attach cost through leaders when few requests share a batch, and what holds up a rack's waves?
2. Is every call answered when a zone dies?
3. What fills the cores when a zone returns from a power cut with lives, and when is it whole?

## The smallest cluster that answers it

These depend on the nodes to a core and the partners of a node, which bands hold to 450 at any size. So a quarter of the fleet will do: 63 machines of 4 cores, with 693 nodes and 500,000 volumes.
The manual is to advise one node a machine, so the same machines also ran 63 nodes of 58,000 seats.
