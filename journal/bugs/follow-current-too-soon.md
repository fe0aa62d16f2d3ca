# After a cut, a follow said `current` while a volume was missing

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** A stream said `current` 0.2 s after a cut ended, and named a volume from the cut up to 4.2 s later.

**Cause.** `current` rested on what feeds and watches had heard before the cut, if they had not yet noticed it.

**Fix.** When trouble ends, the follower asks every feed again and reads every volume again. Only those answers make it current.

**Cost.** One read of each volume and one exchange with each feed, after each `behind`. [The design](../current-needs-proof.md) has more.

**Tests.** `FollowTest.isCurrentAgainOnlyWithAllThatHappenedInTheCut`.
