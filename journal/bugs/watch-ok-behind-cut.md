# Among thousands of watches, one said "no news" long after a cut

**Found by** a tester, which was a model, with `testing/faults/record/watch-ok-behind-cut.sh`.

**How it showed.** An agent followed 5,000 volumes. An HTTP watch there ended as `ok` with no record 39 s into a total cut, though its volume had failed over. It must fail within 30 s.

**Cause.** A watch learned of trouble only from a failed read of its own. A party runs 256 reads at once, and each takes 2 s to fail, so the last of 5,000 was told after 39 s.

**Fix.** A watch whose members are mostly silent says so at once if its read has to wait. Such reads, and the repeats of failed ones, have a queue of their own, behind those that news asked for.
A lone watch still reads first, since its cell may only have moved.

**Test.** `WatchTest.andSoBehindThousandsOfOtherWatches`, and the script.
