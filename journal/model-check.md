# Model-checking the protocol

## The problem

A cell runs Paxos with four departures, each of which is easy to get almost right: promises that are not synced, a
ballot with no first phase, quorums that discount rebooted disks, and reads that finish while seats change. Their failures
need a reboot or a restore at one exact moment, which random tests seldom hit. So they were searched exhaustively with
Spin at small sizes. [model/README.md](../testing/model/README.md) has the sizes, the state counts and the limits.

## May a quorum that needs suspects do anything?

The cautious rule lets such a quorum only finish the open slot and renew seats. The simple rule lets it do anything, and
makes renewal an ordinary background change. The simple one is safe. Take two quorums of one member set:

- If both are majorities without suspects, they share a seat, and its later answer came from a disk that lost nothing.
- If one is all seats, it contains the other, which is at least a majority. Only a minority is ever rolled back, so some
  shared seat never was.

Nothing here depends on what is being decided. The searches agree, also across swaps and with dropped seats brought back
by a restore. With 2 old disks of 3, both models fail, so the assumption is tight. It is about a member set *for ever*:
renewing seats does not reset it, since two disks restored to before the renewal still make a stale quorum with a third
member that was cut off.

## What the first wording allowed

No search found a fault in the protocol as it was meant. Reading its first statement sceptically found sentences that
could be coded wrongly. Each became a variant, and each variant fails.

| first wording | what goes wrong | the rule |
| --- | --- | --- |
| A read uses replies *received* after it began. | A reply can be made before a write and arrive after it. | The query must be *sent* after the read began. |
| A promise may be carried into the next slot, and learning is not synced. | A repeated query finds its promise there and skips the sync. A reboot loses the slot, and learning it again resets the promise. | A durable promise is synced each time it is reported. |
| A proposal is void once its slot is decided without it. | A takeover query names no slot. One for a future epoch can be refused, and apply later. | Claim only from a record that the cell really had, and record which epochs a takeover ended. |
| A seat survives a crash "with nothing lost". | A folder restored without only a light promise passes a mark that covers only syncs. | The mark covers unsynced writes too. |
| A command's first try has one owner. | Its refusal by a read may reach a client that has already retried elsewhere. | A command with a key is refused only through a slot. |

Comparing the Java with the models showed one more duty. A member remembers in memory which votes await their sync. After
a crash it replays a vote that was written but never synced, and would show it at once. So the store has to sync its log
when it opens, as `LogStore.open` does.

## Making the searches finish

| try | result |
| --- | --- |
| `voting.pml` with every behaviour: lost replies, syncs at any time, vouching as a separate step, rollback to any mixture of older records | 1,893,684 states for 3 ballots. With 4 ballots, unfinished at 8 million after 50 s. |
| without the steps that can only make a member do less | 97,089 states for 3 ballots, and 1.9 to 3.8 million for 4 |
| `seats.pml` with reads, durability and unsynced learning together | one swap unfinished at 12 million states after 50 s |
| durability apart, and readers dropped once they know a fresh enough state | 9,891,575 |
| for reads, learning is synced at once (to a reader, a lost state equals one heard elsewhere) | 588,740 |
| 5 members with 3 ballots | stopped unfinished, with no error, at 115 million states and 12 GB after 10 minutes, so the check runs 5 members with 2 |

Each reduction is an argument, not a proof. The guard against a model that has been reduced to nothing is that all 35
weakened variants still fail.

## Wrong guesses

Three variants passed at first, although each rule is needed. Each time the scenario was too small.

- Refusing a command while its slot is open looked safe, because a command alone in a slot meets the very state that
  refused it. It needs a batch, in which an earlier command makes the condition hold. The model gained batches.
- Trusting a node's old seat because it has a fresh grant needs the restore to come between a vote and the grant, so the
  renewal had to move to a later slot.
- Letting a state create a seat needs a state from before the swap to hand over, so the swap had to move to slot 2.

One variant was thrown away although it failed: two values for the takeover ballot. The model stores one value for each
ballot, so the variant rewrote votes already cast, and its counterexample could not be trusted.
