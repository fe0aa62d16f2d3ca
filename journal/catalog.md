# Catalog, creation and discovery

Simulated figures come from `CatalogFigures`: 36 nodes in 3 zones of 2 racks, 125,000 volumes in 256 shards, virtual
time, 0.1 to 1 ms each way, no disk. Options without a number were rejected on paper.

## Shards are ordinary cells, driven by their members

A second consensus with a log would make catalog writes small, and would be a second thing to get right and to repair.
So a shard is a cell, and the price is that each write rewrites it: 26,320 bytes for about 490 volumes, on 7 nodes. A
client that drove a shard would be sent that state by every member. A member starts from its own copy, so only members
drive, and everyone else asks one.

## Creation goes shard by shard, and batches by node

In file order, 2,000,000 volumes would be up to 2,000,000 shard writes. Sorted by shard they are 4,096, for 8 bytes of
index a volume. Seats and first states queue for each node, with one message of each kind in flight, so batches grow
with the load and a slow node is never flooded. On 36 processes this took 34.3 s against a target of 45 s (one run, a
shared 32-core machine, CPU mostly 80 to 90% busy and disk wait under 10%). We have not profiled it or tuned the window.

The first version let each shard wait out its own 30 s timeout, which on a dead cluster adds up to hours. A run now
gives up after 32 failures in a row.

## Dropping an orphan without losing a race

A cell that nobody claimed must be dropped some day, but its creator may only be paused. Reading "not in the catalog"
is not enough: the claim can come after the seats are gone.

| Option | Trouble |
| --- | --- |
| Wait long enough | Safety would rest on a clock |
| Write a tombstone at the orphan's epoch | A volume that never existed would then start at epoch 2 |
| One fence for the whole shard | Each orphan would defeat every creator at work there, and make more orphans |
| **A version in each entry** | The creator must read before it builds |

A claim is a compare-and-set on the version read, and disowning raises it. The extra read pays for itself: running a
bulk file again makes no cell at all.

## A retry must not land on the name's next volume

A write with a request key can be applied, lose its reply, and be retried after the volume was deleted and created
again. The new cell has no receipt for it. So the tombstone keeps the highest stamp that the old cell applied, and the
new cell starts with that as its horizon. The old request ends as unknown; a later one is served, or told that there is
no such volume.

## Founding twice

The roster is gossiped, not agreed. With random shard ids, an entry that a crashed founder left on one node could later
win over a shard that is in use. Ids and members therefore follow from the list of nodes, and a founder that finds a
state installs that one. The price: founding waits for all 7 nodes of each shard. Two founders that race with
different lists of nodes are not guarded against; one that comes later with another list is refused.

## Whom a look-up asks

Our first guess was "own zone first", since a cut is least likely to hide it. It was bad when those nodes were the dead
ones: the client went through them one by one while its pauses doubled. Now it alternates near and far, and starts its
pauses again at the first redirect. Both changes were measured together. Waits of 5,000 look-ups for promotes, in ms:

| The client's zone | Own zone first: p50, p99 | Alternating: p50, p99 |
| --- | --- | --- |
| whole | 2.0, 3.3 | 2.0, 3.3 |
| cut off | not run | 2.0, 3.4 |
| half dead | 7.4, 33.3 | 6.6, 8.8 |
| dead | 22.2, 1,769 | 7.0, 8.9 |

With the zone dead, requests per look-up fell from 5.9 to 2.8. Only a promote with no route hedges at 4 ms. Other
look-ups wait 40 ms (p99 62 ms with the zone dead), as does a driver whose members have gone quiet: those may merely be
overloaded. For a million stale clients, see [overload](overload.md#a-stale-crowd).

## Publishing moves

Moves from all nodes go to the same member of a shard, gather there for 200 ms, and are written under a budget. The
member keeps nothing durable and holds no request open; publishers ask again until they see their location. Spread
over one second, 5,000 moves took 922 shard writes and 25,000 took 1,255, all confirmed within 3.4 s. A waiting location
serves look-ups only at that one member.

## What the tests catch

We removed six rules, one at a time, and each failed a test: the claim's version, the claim's whole condition, the
inherited horizon, the horizon check on a tombstone, the linearizable read before "no such volume", and a founder's
reuse of an existing state. The tests also found a real gap in the discovery freeze: a member that heard of a creation
just after the freeze began did not freeze that entry.

An idle `Volumes` takes 289 bytes besides its `Rpc`, so 40,000 in one process take 12 MB.

## A look-up's waits

The waits of a promote's look-up are simulated, by `CatalogFigures` in core's tests: 36 nodes in 6 racks, 0.1 to 1 ms
each way, 5,000 look-ups a row.

| The client's zone | p50 | p99 |
| --- | --- | --- |
| is whole, or is cut off with the client in it | 2.0 ms | 3.4 ms |
| has lost half of its nodes | 6.6 ms | 8.8 ms |
| has lost all of its nodes | 7.0 ms | 8.9 ms |
