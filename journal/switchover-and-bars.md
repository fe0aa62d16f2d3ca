# Switchover, and barring a server

Both had to work with Java clients of 0.3.0, which compute each next state themselves and drop any reply that holds an action they
cannot read. A vote that they cannot read would stall their failover until somebody else finished the slot.

## Switchover

| Option | Trouble |
| --- | --- |
| A new action, once all nodes have it | Old clients stay after the upgrade, and a promote's first reply can hold that vote |
| A promote by the secondary, and then its attach | Between the two slots the volume has one copy, and a crash leaves it so |
| The same two actions, always sent as a pair | If the secondary had promoted already, the attach would name a primary that has fallen behind |
| **The same two in one slot, and only if the state before allows it** | Chosen. The epoch rises by two |

A proposer knows the state that its value will be applied to, and the value stands for that slot alone. So it can test the condition itself, and
send either the pair or a write that is always refused. The promote is anonymous, and the attach carries the request's id, so there is one receipt. The
test runs on the real result of the commands before it in the batch, since a repeated id is skipped there. 5,000 random batches, with repeated ids and
stamps under the horizon, give the same state as the action itself would.

The epoch between belongs to no state, so no read or watch shows it. The promote is a plain one and not a takeover, so a secondary that races with
its own takeover can still tell that it was not the cause.

## Barring

A server that lost its disk still has its name in about 100 records, and each would grant its promote.

| Option | Trouble |
| --- | --- |
| The gateway and the client look at the roster | An old client does not, and a promote would wait for gossip to be safe |
| Members refuse to vote for it | It puts the roster on a promote's path. And a value that has some votes must be proposed again, so a refusal could block the cell for good |
| Revoke its credential | It leaves the records wrong, and does nothing to a server with the cluster's key or a token |
| **Promote the other copy of each of its volumes** | Chosen |

The storage rule already says that either copy may promote at any time, so doing it for them is safe. After that the cell's own rules refuse the
barred server, linearizably and at no cost. The roster's mark only keeps new copies away, where being late is harmless: an attach follows a full copy.
The bar lists again until a pass finds nothing to do, and says "unknown" if a listing is incomplete.

[Bars that hold](bars.md) replaced this design.

**Left open then.** A volume's only copy is not taken out, as a record needs a primary. A made-up one would do, but a bar by mistake could then not be undone
by the server itself. A removal lists and then edits the roster, so an attach between the two leaves a record with an unknown server. Its cell is then placed as if
that copy had no rack.

## On real processes

On 9 nodes, the 0.3.0 command read a volume after its switchover, promoted and attached there, and was refused its promote for a barred server.
