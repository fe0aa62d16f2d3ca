# The driver hid its own exception

**Found by** a tester, which was a model, with `testing/faults/outside/driver-silent-without-memfd.sh`.

**How it showed.** With conda-forge's Python nothing was served. The agent logged only that the driver did not answer.

**Cause.** That Python lacks `os.memfd_create`. The driver answered only three kinds of exception, so the order got no answer, and all volumes lost their driver.

**Fix.** It calls the C library for that, and answers every exception as an error of its one order.

**Test.** `test_an_unforeseen_failure_is_answered` in `drivers/qemu_test.py`. Only the script uses such a Python.

**Cost.** None.
