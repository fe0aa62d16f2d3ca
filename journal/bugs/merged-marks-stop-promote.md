# Merged marks stopped a promote that was never refused

**Found by** a model that read [the merging of marks](key-marks-run-out.md), which had caused it.

**How it showed.** In simulation a barred server's promote was refused once, and 70 times more while all clocks were an hour fast. The clocks were set right and the server unbarred. Its promote with a new key was `forgotten`.

**Cause.** All old marks of a server were merged into one range of stamps, which took in that whole hour. Marks of promotes from a slow and a fast clock were merged in the same way.

**Fix.** Three ranges of a kind are kept, and only the two nearest are merged.

**Cost.** A cell's marks take up to 0.5 KiB more. A key that is under the horizon and amid its own server's refused ones is still `forgotten` in that epoch, as bounded room cannot list them all. A promote with no key is not affected.

**Test.** `KeyedRequestsTest.norOneWhoseKeyLiesBetweenThoseOfRightAndOfFastClocks`.
