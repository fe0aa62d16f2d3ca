# A wiped node that rebooted before its refill waited for another zone

**Found by** the script `rejoin/reboot-voids-refilled-seats`, which failed in two of three runs of CI.

**How it showed.** Two of three zones were down. A node on a new disk started with no network, and was rebooted. It then never began to vote, and did not refill. Its log only said that it was cut off from most nodes.

**Cause.** A rebooted node waits for a word from another zone, since its whole zone may have been restored. If its log names no witness there, it picks some from the roster.
This disk had neither witnesses nor a roster. Usually its first sync ended before the roster came, so it knew of no other zone and went on. On a busy machine the roster came first.
The same wait, and one of up to 10 minutes for witnesses that may return, held up every wiped node that rebooted after it had the roster and before it had a seat.

**Fix.** Both waits protect the seats on the disk, so a disk with no row has neither. Such a node may still have been restored with its zone, so its word as a witness counts only once another zone has answered.
A node that does wait for another zone now logs that.

**Test.** `SeatlessRebootTest`. Two of its stories fail without the fix, one of them only with a sync of 400 ms. The third fails if the node is a witness at once.
