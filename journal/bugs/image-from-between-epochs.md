# An image from while a pair was in different epochs can pass

**Found by** the model that fixed [the secondary that told no count](cut-off-secondary-tells-no-count.md). It has been shown only in simulation and in Spin.

**How it showed.** In each case a server starts on an image, unbarred, after both have died. It serves old blocks.

- The image is of a primary that could not reach the nodes since an attach or an `unbar`.
- The image is of a new secondary that had yet to learn of its attach. It has since been made the primary, and has not served.

**Cause.** Counts belong to an epoch, so the two told each other none. In the second case the saved record names no peer to ask.

**Fix.** **Open.** The first of these was tried, and is kept as [a patch](../../experiments/recovery/count-in-the-later-epoch.patch). The second was not built.

| option | what stands against it |
| --- | --- |
| Count in the later of the two epochs while the link is sealed | It was expected to close the first case, and closes only half of it. See below |
| Take a secondary that finds itself the primary for not whole | A good copy would often need `trust-copy` |

**The attempt.**

- A primary that missed an `unbar` is exposed. `EvidenceTest`, `CopyTest` and `MoveTest` pass, without their slow sweeps. In four new stories, a true disk that missed an `unbar` or a switchover stays whole.
- A primary that missed its attach still serves old blocks, as the patch's `imageOfPrimaryThatMissedItsAttachGivesWay` shows. Its saved record names no secondary, so it counts as an only copy, and asks nobody after a restart. Closing that would make every primary with a saved mirror wait for it.
- In Spin, the search with `UNCOUNTED` stays safe in 2,233,506 states, and that with `ANY_IMAGE` still breaks. The model has no numbers for counts, so it cannot show that a true disk is never doubted.

So it was left out: it changes three checks in `Standing` and the counts of every switchover, and the bug would stay open.

**Tests.** `EvidenceTest.imageOfPrimaryThatMissedAnEpochGivesWay` is an expected failure, and the search with `ANY_IMAGE` breaks.
