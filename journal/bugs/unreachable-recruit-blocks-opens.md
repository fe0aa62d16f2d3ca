# An unreachable recruit kept hosts from opening a healthy only copy

**Found by** a tester, which was a model, with `testing/faults/outside/unreachable-recruit-blocks-opens.sh`.

**How it showed.** With only UDP open between the servers, every open failed.

**Cause.** The driver had QEMU connect to the recruit, and QEMU takes no connection meanwhile.

**Fix.** While it serves, the driver waits for the tunnel in the background, and reports a broken mirror if that does not open.

**Test.** `test_a_receiver_that_is_out_of_reach_holds_up_no_host` in `drivers/qemu_test.py`.

**Cost.** The copy is still fenced after each failed try, so hosts connect again, [at most once a minute](failing-copy-stalls-only-copy.md) in the end.
