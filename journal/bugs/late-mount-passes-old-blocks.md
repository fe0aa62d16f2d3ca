# A late mount made old blocks a whole copy

**Found by** a tester, which was a model, with `testing/faults/lifecycle/late-mount-passes-old-blocks.sh`.

**How it showed.** A disk was mounted over a running agent's folder. At SIGTERM the agent saved its state beside that disk's old blocks, and was then sent only the latest changes.

**Cause.** The agent and the driver knew a copy only by its path.

**Fix.** The agent writes through a handle of the folder that it started on, and exits once the path leads elsewhere. It checks that around each save and each order but `renew`. The QEMU driver fails a `renew` or a drain if its image was replaced. See [the design](../evidence-of-copies.md).

**Test.** `FormsTest.noStateReachesFolderThatTookThePlaceOfTheHeldOne`, and `test_an_image_that_is_replaced_ends_the_pair` in `drivers/qemu_test.py`.

**Cost.** An agent whose folder is deleted must be started again. A driver still gets a path, so a mount in the instant between the check and its order reaches the new disk.
