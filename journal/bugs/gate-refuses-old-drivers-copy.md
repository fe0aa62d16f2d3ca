# The gate refused a copy that a driver of 0.7.0 had made again

**Found by** a tester, which was a model, with `testing/faults/pairs/gate-refuses-old-drivers-copy.sh`.

**How it showed.** The gate hung up on every request, and logged nothing.

**Cause.** That driver knows no [marks](running-copy-truncated.md), so the former image's `blocks.mark` stayed.

**Fix.** The supervisor removes that file with the image that it belongs to. The gate logs its verdict. If such a driver's image really is cut and regrown, the volume is still not served until that server is stopped.

**Tests.** `FormsTest.markOfFormerImageIsNotHeldAgainstTheNext`, and the script.
