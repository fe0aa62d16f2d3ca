# Any server's credential opened any volume

**Found by** a tester, which was a model, with `testing/faults/lifecycle/any-server-opens-any-volume.sh`.

**How it showed.** A barred server that never had a copy asked the primary where a volume was, got its port and key, and overwrote a block.

**Cause.** The supervisor limited what hosts may send, but took a host's question from anybody.

**Fix.** Only a host may ask where a volume is, and a host may say nothing else.

**Test.** `SupervisorTest.serverIsNotToldWhereAVolumeIs`.

**Cost.** None.
