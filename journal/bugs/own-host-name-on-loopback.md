# Supervisors with host names listened on loopback

**Found by** a tester, which was a model, with `testing/faults/outside/own-host-name-on-loopback.sh`.

**How it showed.** On stock Debian, no volume opened and `status` was healthy.

**Cause.** `/etc/hosts` maps the machine's own name to 127.0.1.1. Nodes allowed for that, and supervisors did not.

**Fix.** Both now use `ListenAddress`, and listen on every interface in that case.

**Test.** `ListenAddressTest.soItDoesForASupervisor`.

**Cost.** None.
