# A follow stayed current while a cell was lost

**Found by** a model, as a lead: a stream stayed `current` for about 45 s while cells were lost. Another showed it in simulation.

**How it showed.** Four members of a followed volume's cell lost their disks, and one or more of them came back empty. Reads failed, but on 48 of 54 runs the stream was still `current` after 110 s. With four dead members it said `behind` within 24 s.
A watch rests on the same signs, so it would not have heard of a recovery from those members either.

**Cause.** A watcher reads for itself only if four members are silent, or if one says that it cannot tell. A wiped member fetches the cell's state when it tries to refill its seat. It then answered each renewal with "no news", though it had no seat.

**Fix.** A member whose seat is void answers a renewal with "cannot tell". The watcher reads, and a quorum judges.

**Not chosen.** The same for rebooted members would make every watcher in a returning zone read at each renewal. A cell that waits for them decides nothing and is not recovered, so no news is missed. Its stream stays `current`.

**Cost.** While a seat is void, its watchers read every 10 to 20 s. They did so already until the member had the state.

**Test.** `FollowTest.saysThatItIsBehindWhenACellIsLostThoughMostOfItsMembersAnswer` and the test after it.
