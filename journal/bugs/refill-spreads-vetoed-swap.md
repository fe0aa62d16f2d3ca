# A refill spread the votes of a swap whose newcomers were dead

**Found by** a model that tested [the fix of stale swaps](stale-swap-ends-fills.md) on real processes. Without that fix, such cells were ended.

**How it showed.** A swap to another rack had one vote, the rack died, and one member was wiped. Then 8 to 11 of 60 or 80 volumes could not fail over, though six members had all their data.

**Cause.** The wiped node had the slot decided whatever the swap was. Only four partners had its claim and vetoed that. The other two voted, so no quorum could go round the swap.

**Fix.** The node leaves the voter out, and sends its claim to all other members. It has the slot decided only once four of the swap's own members have answered it. Its view of who is up would not do, since it has just started.

**Test.** `RefillTest.aRefillSpreadsNoVoteForASwapWhoseNewcomersAreDead`, and the script `swaps/refill-spreads-vetoed-swap`.

**Cost.** One more round trip before such a slot is decided.
