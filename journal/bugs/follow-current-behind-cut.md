# A follow said `current` throughout a cut that hid a volume

**Found by** a model that tested the catalog and the roster.

**How it showed.** Seven of 15 nodes were cut off, and granted an attach of the followed server. The stream said `current` for 40 s, and never named the volume.

**Cause.** The stream was behind only if over half of its feeds were silent. Four nodes can be a cell's majority.

**Fix.** With four feeds silent, only a recent and complete list keeps a stream current.

**Cost.** Such streams list about every 10 s, and say `behind` for a moment when the fourth feed falls silent. [The design](../current-needs-proof.md) has more.

**Tests.** `FollowTest.saysThatItIsBehindWhenAFewSilentNodesHideAVolume`. `lostPacketsDoNotMakeItsFeedsSilent` guards against false alarms.
