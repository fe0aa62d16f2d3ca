# A suspended recovery, a promote that only the votes hold, and a mistyped server

Three faults of 0.3.0, none in the consensus itself. The options were weighed by reasoning; only the chosen ones were built.

## The clean-up dropped a recovery's new cell

A creator that stalls is defeated by `Disown`, which raises the version of a free name. On a name that is taken, `Disown`
changes nothing, and the clean-up read that as "this cell has lost for good". That is true of every cell but one: a recovery's
replacement is built while the sealed cell still has the name. It was dropped, the late claim named it all the same, and the
sealed cell, with the last copy of the keys, was dropped in its turn.

| option | verdict |
| --- | --- |
| `Disown` raises the version of a taken name too | It changes what a stored vote means, so it needs new amendments and the protocol gate. The burial would also apply without its claim, and free the name |
| The recovery reads the cell after its claim, and builds again | A run that is killed between the two still loses the volume |
| Keep a cell whose epoch is above the entry's | Safe, but the loser of a race with a higher first epoch would stay for ever |
| **Keep a cell until the one that has its name answers a read** | Chosen. A sealed cell never answers, and sealing comes before building. No new form, and the sealed cell now outlives a successor that does not work |

On 11 node processes, a debugger held `recover volumes` just before its claim. We expected 700 s to destroy the volume on 0.3.0, and it did not:
the 600 s of retention start only when the scrub finds a row, member by member. With the retention cut to 20 s and the scrub to 10 s in both builds, and a pause of 240 s,
0.3.0 reported the volume recovered and could then not read it, and this version kept its keys (one run each).

A restore and a create claim a free name, which `Disown` already guards, and shards are never dropped for want of a name.
One sibling was real: a run that resumed after another had recovered the volume, and a user had deleted it, found the name free
and brought the volume back. A replacement now needs the entry to mention the cell that it replaces.

## A waiting write was applied twice

A driver that sees a later slot without its receipt knows that its write lost. A sealed state is 2⁴⁸ slots later and had no receipts,
so the write was sent on to the new cell, which had inherited its effect. Three things changed:

- A sealed state keeps the highest stamp of the writes in it as its horizon, and claims that every epoch may have been taken over. By reasoning,
  clients of 0.3.0 then answer "unknown" too. Before, a promote that had taken effect could be reported as refused.
- A driver takes no sealed state as proof, since the lost members may have decided a write that no survivor saw, and a backup may have it.
- The new cell's horizon is at least the sealed one. The time of the recovery alone missed a key from a clock that is ahead.

In the 700 s run, a suspended client's `cas` was kept by the recovery and undone by another. On resuming, 0.3.0 applied it again and said `ok`. It now ends as unknown.

Passing the receipts on would give more definite answers, and is wrong: the survivors' vote may have lost to the other copy's promote, and
its receipt would then grant that epoch a second time. An endless horizon was the other idea. It would have ended every new keyed write that
still has the old route as "forgotten".

## `explain` named the deposed primary

The announcement of a promote is held back for 12 to 24 s, and a command or a dying server never sends it. The members then hold only
votes until the next write or scrub. Counting those votes in `explain` would have needed a new message and a second copy of the driver's
rules. It now does an ordinary read, which works against 0.3.0 nodes too, and says so if it cannot.

`what-if` cannot read two million cells. The member that counts a cell applies its own vote, which is right unless it missed the promote
or voted for a loser. `backup` already read each volume, and `recover` already applied votes.

## `attach` took any name

| option | verdict |
| --- | --- |
| Members refuse it | It would cover old clients, but puts the roster into voting, and a stale member into every quorum |
| Every client copies the list of servers | 40,000 names on each of 40,000 servers, and still stale |
| **Ask the cell's members, then the roster's first holders** | Chosen. If no member answers, the attach could not have succeeded anyway |

A yes is final, as servers are never removed. A no needs 4 of the 7 nodes that changes are saved on first. A change is on the first 4 that
answered, so the two sets meet unless 4 of the 7 were silent then, and gossip has not reached them since. A short time limit on the first
question was the first idea; a client that was cut off for a moment would have let the mistake through.

The price is one round trip without a sync, the first time that a Java client names a server. On 9 node processes and 4 shared, busy cores, 2,000 such attaches
had a median of 4.5 ms, and 2,000 to remembered servers, in between them, 4.0 ms (one run). A mistyped name was refused in 39 ms, and in 570 ms with two seeds
down. Asking during the first phase would hide the round trip, but needs a waiting state in the driver, and was not tried. The benchmark's `attach` case was not run again.

`create` had the opposite fault: over HTTP, and in the Java client, one stale roster refused a server that had just been added.
