# A bar ended as unknown beside volumes that were busy or being deleted

**Found by** a model that ran the cold upgrade from 0.5.0 at `20f7e8ca`, on a busy machine.

**How it showed.** In one run of three, `bar` handed the volumes over, but exited with 4 though all nodes ran: "some volumes did not answer, or kept changing".

**A wrong guess.** The upgrade had no part in it. The check's clients delete and create two names all the time, and that is enough on a cluster that was never upgraded.

**Cause.** A bar closes the open slot of each volume that may hide a vote, and disowns each such name that it finds free. Three ordinary races spoiled a whole pass, and each of its four passes could meet new ones.

**Fix.** After such a race it reads that one volume again.

| Race | Now |
| --- | --- |
| The volume was deleted before its slot was closed | It is settled if the name is free or has another cell. That cell was begun after the search, under the veto |
| The name was taken before it was disowned | The winner has defeated every other claim, so its slot is closed |
| Over 64 writes overtook the closing, which ended as `forgotten` | It is settled, as those writes closed the slot. If a silent node needs a notice, the closing is tried up to four times |

A record that names the server still takes another pass. `unbar`, `remove-server` and `credential revoke server` share the code.

On nine real nodes, 24 callers deleted and created 12 names, and the two commands took turns. The old one exited with 4 in 8 of 11 bars, and the new one in none of 10.

**Cost.** One more read for each race. Beside a silent member, a volume that takes over 64 writes between each read and its closing still makes the bar end as unknown, until that member is back or replaced.

**Tests.** `BusyBarTest`. Four of its cases fail without the fix. The fifth fails if a name that was taken counts as settled with no read.

`alsoIfItTakesThatManyInEachRoundTrip` is the expected failure for that cost, by a model that wrote none of the fix. A simulated bar from 20 ms away ends as unknown beside 200 writers and a dead member. It succeeds while that member runs, or with one writer.
