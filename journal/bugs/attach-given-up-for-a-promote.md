# An attach is given up for a promote

**Open.** `.ci/upgrade` failed once at fa499834, on a machine that other tests also loaded. A Java caller's attach ended as unknown after 16 ms, with `no_majority`, and took effect. A promote of that volume had begun 76 µs after it.
[A check of the promises](../promise-check.md) saw the same with a switchover.

**Likely cause,** from the history and the code, and not replayed. Writes keep their order, so `Backlog.abandonAttaches` gives up a deferred attach to let a promote pass. It does so at the first deferral, even if the next round would commit. 0.6.0 has that method too.

No answer is wrong, but a caller with a quorum in reach should get one. Putting the attach behind the promote might cure it. The test is unchanged, so it can fail again.
