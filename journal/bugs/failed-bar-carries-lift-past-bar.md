# One failed bar carries a counted lift past a later bar

**Found by** a model that tested [the lead of a bar over counted lifts](counted-lift-ties-later-bar.md).

**How it showed.** A bar's version is ahead of the clock. Beyond a cut, a `bar` fails, and then an `unbar` of 0.5.0. A `bar` on the other side exits with 0. After the heal the server is let in. By reading, a failed `remove-server` and `add-servers` do the same to a removal.

**Cause.** A bar leads the version that it can see, and the failed one has used that lead up where it cannot.

**Fix.** A bar or removal writes nothing until four nodes have [reserved its version](queued-unbar-undoes-later-bar.md), so each later one leads that too. [Finer versions](repeated-bars-outrun-clock.md) had helped only while clocks were right.

**Cost.** As there.

**Tests.** `MissedBarTest.norOneThatFollowsAFailedBar` and `aFailedRemovalAndAFailedAdditionDoNotUndoALaterRemoval`.
