# Refusals that bind every try of a key

## The problem

A refusal by a cell leaves a receipt, so every other try of that key finds it. Three answers came from elsewhere and left none: `exists`,
`no_such_volume` and `no_such_server`. A try that its caller had abandoned could arrive later, after the name had been deleted or created or the
server added, and take effect. A late `delete` then destroyed a new volume, after its caller had been told that there was nothing to delete.
And the retry of a `create` that had succeeded was refused. We knew from reading: the fault run excused these answers as unknown. A late try is
the same bytes as a further retry, so the tests just send the key again.

## `exists` and `no_such_server`

Both have a cell at hand. The node sends it a write that is always refused, under the request's key. If an earlier try made the volume, the
cell has that receipt, and the answer is `ok`. If not, it now has a refusal, whose stamp passes into the tombstone at a deletion. No form is new. A keyed
`exists` costs one write and needs the cell's quorum. Bulk creation has no keys, and is as it was.

## `no_such_volume`

| Option | Trouble |
| --- | --- |
| Always answer unknown | A mistyped name looks like an outage |
| A volume takes no key from before its birth | Creators have no agreed clock, and a put right after a create would be `forgotten` over a few milliseconds of skew |
| Let keys expire, and answer after that | The answer waits for as long as a retry may take |
| A tombstone for each name, made by a claim and a burial | It needs no new form, but any server could fill the catalog for good |
| One horizon for each shard | Each mistyped name defeats every creation under way in its shard |
| **A fence on the name, with old fences merged** | Chosen. One new amendment, which only nodes read |

All were judged on paper. A fence raises the free name's horizon and version. A creator of any release copies that horizon into the new cell, and
a claim that was prepared before the fence loses. Three details came from asking whom a fence could harm:

- A server that keeps writing to a missing name would defeat each of a creator's three claims. So a name's fence rises at most twice a second,
  and to the present, which covers all who wait. A key that is ahead waits for its time, so the horizon is never in the future.
- A write for an epoch of the deleted volume can take effect in no later one. It needs no fence, and that is nearly every such write.
- No horizon stops a promote, or a slow clock would stop a failover. So a keyed promote from an epoch that is still to come is unknown. Without
  a key it gets its 404, as each try is then judged alone.

A tombstone has one horizon for what was applied and for what was fenced. So the retry of a write that got a 404 for a deleted name can be
unknown. A second number would tell them apart, but 0.3.0 clients read these entries.

On 9 real nodes a keyed delete got its 404, the 0.3.0 command then created the volume, and the same delete was `forgotten`. `interop/faults 30`, which now takes `exists` and a 404 as
final for all tries, passed with 5,173 operations. 36 of its 220 creates and deletes ended as unknown.

The Java client sets no fences, and an agent with a credential may not. A keyed request there ends as unknown wherever a node would have set one.
