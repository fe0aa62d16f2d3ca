# Disks that lose their last syncs void an idle zone

**Found by** an [independent check](../independent-check.md). It cannot be fixed without giving wrong answers.

**How it shows.** A zone's disks lose the last 0.3 s of what they had synced, as a write cache with no battery may. Witnesses in other zones hold later ticks, so most disks are found old. The zone's cells need a `recover`, though no vote was lost.

**Cause.** The nodes cannot tell two histories apart. In both, the disks go back to a moment T, and the witnesses have heard one more tick, before which no vote was cast.

| history | after that tick | the disks vote | the disks are void |
| --- | --- | --- | --- |
| A | The power fails | Right | A needless `recover` |
| B | A cell inside the zone confirms a write, and the power fails before any other zone hears of it | The write is lost unseen | Right |

Every disk and every witness is the same in both. So a tick that counts the votes before it would not help. Without a bound on what is lost, only a word from another zone before each reply would, and then a zone that is cut off could not fail over.

**A fix that failed.** We forgave a disk its last two ticks. In the simulator no disk was then found old in history A, and in history B a read returned the value from before the confirmed write.

**An attempt to refute this** left it standing. A second model noted that, given such a bound, ticks that are marked idle could be forgiven. A node would then wait out the bound before its first write in a cut. That trusts a clock, and hides more snapshots, so it was not built.

**Test.** `RebootTest.anIdleZoneOutlivesDisksThatLoseTheirLastSyncs` is history A, an expected failure. `forgivingThoseTicksWouldLoseAWrite` is history B.
