# The pacers were not merged

**Not done.** Twelve classes of about 1,050 lines pace background work, and the plan was one window with priorities. A model read them after [the index](row-index.md) had ended the passes.

| what is limited | by | could `WorkWindow` do it? |
| --- | --- | --- |
| All that one node has under way | `WorkWindow` | It is that window |
| How soon a task's next group starts, by the node's load and by storms | `Pacer`, `WavePause`, `WaveGauge`, `PassPace` | No. The window goes by late answers, and must not shrink for a storm that has cells at risk |
| What one slow partner is sent | `Backoff`, `RoundGate` | No. The window ignores a few late nodes on purpose |
| How many requests of a rejoin, or rounds, are open | `RequestLine`, `RequestWindow` | `RequestLine` takes its places from the window already. The two could be one class, which saves about 50 lines |
| That a refill goes before all else on starved cores | `Urgency`, `RightOfWay`, `RefillsFirst` | They can go if refills no longer race with renewals |

So there are four different limits, and not twelve copies of one. The last row is the real saving, about 200 lines with the scanner's deferred counts. It needs anchored cells as the default, and the starved runs again without the right of way.
The rests in `ClusterViewTracker` were there to spare passes, and may now be needless too. Removing them needs a storm's p99 on a quiet machine, which was not to be had.
