# After a finished fill was given up, an idle volume never moved

**Found by** a tester, which was a model, with `testing/faults/pairs/abandoned-fill-blocks-every-later-move.sh`.

**How it showed.** `evacuate` ran out of patience. One write by a host let the move go on.

**Cause.** The driver only closed the route. A job with nothing to send saw no error, and each later fill waited for it.

**Fix.** `abandon` also wakes the task that ends the job.

**Test.** `test_a_fill_follows_one_that_was_abandoned_with_nothing_to_send` in `drivers/qemu_test.py`.

**Cost.** None.
