# At level 6, agents of 0.7.0 timed out in a modest storm

**Found by** a model that tested [the proofs](rogue-holder-grants-twice.md), on real processes. No release had it.

**How it showed.** Two agents of 0.7.0 each promoted 500 volumes with 7,000 bytes of keys. 519 promotes ended as unknown, and the last took 19 s, against 0.4 s at level 5.
On an idle cluster, such an agent's attaches timed out over a link that lost a fifth of its packets, and its promotes at a round trip of 800 ms.

**Cause.** Such a caller relays each member's word to each member, and each word rode on the whole state. That outlasted the caller's patience with a phase, and its next ballot voided the words.

**Fix.** Members send each other their words, and hold the request until a quorum's have come. They do the same when a decision comes without proof. The caller relays only after 300 ms, or at once if a whole wait has lately passed with no word from any node.
An endorsement that it then fetches comes without the keys. That lasts only for a second after the member was asked to vote, since a member that is behind needs the whole state.

The 1,000 promotes were then all granted within 1.0 s, and each call over the lossy link within 1.0 s.

**A wrong guess** was that one short wait would do. 8,000 promotes by four agents still took 9.3 s: repeats filled a cell's waiting places, and queues outlasted the wait. A repeat now replaces the oldest, and the wait lasts up to 2.4 s while many words arrive.
They then took 3.7 s, against 0.7 s at level 5. Each figure is of one run, with nine nodes on four busy cores.

**Cost.** Up to 84 small messages among the members for each such write. The first such write after the nodes have lost each other waits 300 ms.

**Tests.** In `ProvenWritesTest`: `anOlderCallerRelaysNothingWhileMembersReachEachOther`, `norInAStorm` and `otherwiseItRelaysEndorsementsWithoutTheKeys`.
