# A cleanly restarted server shut hosts out when it returned

**Found by** a tester, which was a model, with `testing/faults/outside/returning-server-shuts-hosts-out.sh`.

**How it showed.** On links of 25 Mbit/s a host waited over 15 s, and opens failed meanwhile.

**Cause.** The export is removed for the last pass over the changed blocks, which had up to 32 MiB whatever the speed.

**Fix.** The last pass has what the pass before it sent in a second, or 500 kB if there was none. A pass keeps 2 MiB in flight, as a full copying does. The gate holds an open until the export is back.

**Test.** `test_hosts_are_served_while_a_slow_link_catches_up` in `drivers/qemu_test.py`.

**Cost.** If hosts write over half as fast as a slow link sends, all blocks are copied.
