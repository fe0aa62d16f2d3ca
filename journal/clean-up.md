# A clean-up cannot bring the code back to its size in 0.6.0

**The problem.** The nine shipped modules had grown from 76,468 lines to 88,421, with 443 named durations. The aim was the old size and under 300 durations, with no promise dropped.

**The wrong guess** was that much of the growth was unused or repeated code. A model searched for both.

| search | found |
| --- | --- |
| Methods that no bytecode calls | Four, beside the client's documented API |
| Methods that only tests call | About 80 lines |
| Five or more identical lines in two places | 13 pairs, the longest of 12 lines |
| Fallbacks for nodes before 0.6.0 | One: [a rollout's read of all volumes](bugs/upgrade-rollout-blocks-itself.md) |

The growth is features and fixes. The largest are the supervisor (2,276 lines), repair (1,334), refill (1,079), watches (617), the recovery commands (540) and rejoining (491).

**What was done.** Commands share `Wait`, and a rollout shares `Procedure` with its way back. `Timeouts` names four waits for one answer in place of 37. Six loops use `RetryPauses`. Maps, settings and a recovery's roll call are each written once.

**What it gained:** 103 lines and 39 durations. About half of the lines are the old fallback. A shared class costs about what it saves: a doubling pause was one line in each place, so `RetryPauses` adds some 30.

**Not chosen.** Wildcard imports (imports take 8,831 lines), one-line guards and options in resource files would lower the count and leave as much to understand. A codec that reflects on records would make the order of fields a wire form, unseen.

**What is left** needs redesigns that change messages: one audit of the catalog, one relay and one batcher. A rough estimate is 750 lines for all three. The old size needs fewer features.
