# An image from while a pair was in different epochs can pass

**Found by** the model that fixed [the secondary that told no count](cut-off-secondary-tells-no-count.md). It has been shown only in simulation and in Spin.

**How it showed.** In each case a server starts on an image, unbarred, after both have died. It serves old blocks.

- The image is of a primary that could not reach the nodes since an attach or an `unbar`.
- The image is of a new secondary that had yet to learn of its attach. It has since been made the primary, and has not served.

**Cause.** Counts belong to an epoch, so the two told each other none. In the second case the saved record names no peer to ask.

**Fix.** **Open.** Neither of these was built.

| option | what stands against it |
| --- | --- |
| Count in the later of the two epochs while the link is sealed | It should close the first case. But every switchover passes through that state, and `Standing` reads the counts of the saved epoch |
| Take a secondary that finds itself the primary for not whole | A good copy would often need `trust-copy` |

**Tests.** `EvidenceTest.imageOfPrimaryThatMissedAnEpochGivesWay` is an expected failure, and the search with `ANY_IMAGE` breaks.
