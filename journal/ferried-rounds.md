# A caller is the nodes' network

A credential with no copy gets no ballot, and no member takes its word for a decision. So only a node can close some slots: one whose vote was outbid, vetoed or deferred, and a move that only the votes show.
While the nodes could not reach each other, nobody closed them.

## The options

| option | size | closes | verdict |
| --- | --- | --- | --- |
| Bring back the [led rounds](one-round.md#led-rounds-are-deleted) of 0.6.0 | About 500 lines | An outbid vote | A third proposer with no model, which had three bugs of its own |
| Send a holder's decision again, and let members count attested votes | Not written | A decided move | A second place that counts votes, with boots and fills |
| Give readers ballots | A few lines | All | Any reader could hold off every failover |
| **The node runs its usual read, and the caller carries the messages** | About 300 lines | All four | Chosen |

## How it works

A caller that a node doubts offers to carry for it (`Ferry`). If that node knows of a vote, and the slot is still open 200 ms later, it reads the cell with an ordinary `Driver` whose network is its callers (`FerriedRounds`).
Each request and reply is sealed with the cluster key (`Parcel`). The caller carries for one node at a time.

The rules of a round do not change. The caller can lose, delay, repeat and reorder messages, and the models already let the network do all that. So no new model was written.

A caller does such things on purpose, so three limits apply:

- A reply counts only within 10 s of its request, since the member's disk may have been restored since.
- A member ignores a request from an earlier slot, so saved parcels disturb no later write.
- A ferried ballot has 17 bits that are 0, and other proposers outbid it at once, by 16,384 rounds. Otherwise a caller could keep several nodes in a duel, save their ballots up, and make a writer wait for each in turn.

Only prepares, accepts and decisions are carried. The roster's entries are not, as a reader may not see them.

## Wrong guesses

- The page on led rounds says that a reader could defeat a bar if a node overrode a veto on its word. It cannot. A cut can force the same override, which is why `bar` succeeds only once no member has such a vote.
- The first guard against saved ballots was to be an expiry by the time of day. That needs clocks, and leaves a live duel as harmful as before.

## Cost

Each phase takes two of the caller's round trips, and a read may need six phases. A node does this for at most 256 cells at once.
Nodes of 0.7.0 do not understand the offer, and callers of 0.7.0 make none, so the old limit holds until both are upgraded.
