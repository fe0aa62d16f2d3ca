# The manual's re-mirroring attached a wiped server

**Found by** a model that tested the clients and the samples.

**How it showed.** A primary saved its recruit and went down. The recruit lost its disk, and was barred and unbarred as the manual says. The primary came back and attached it. After the next failover the host read zeros.

**Cause.** "This server has every block" was saved on the primary, by name.

**Fix.** The recruit [saves that itself](../whole-copies.md), and without it neither promotes nor confirms a block. A primary attaches only a recruit that has said so since the primary started, and copies again to one that has not. The manual and both samples have the rule.

**Cost.** One more call and one sync for each re-mirroring.

**Tests.** `CopyTest.aWipedRecruitConfirmsNothingUntilItIsCopiedToAgain` and `aServerThatIsWipedDuringTheCopyingIsNoRecruit`, and their twins in `storage_server_test.py`.
