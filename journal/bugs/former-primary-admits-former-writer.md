# A server that was primary again let the former writer in

**Found by** a tester of the gate, which was a model, with `testing/faults/pairs/former-primary-admits-former-writer.sh`.

**How it showed.** A guest had moved to another host, which had written. A failover then went back to the first primary while the nodes were slow, and the former host overwrote that write. No release had this.

**Cause.** The gates went by their last read of `writers` when a new one was slow. That read could be from the server's last time as primary.

**Fix.** A copy that begins to serve in another epoch forgets the writers, and any read that is under way. Its next read has a failover's priority. It then reads them every 20 s, whether or not a host is there.

**Test.** `GatesTest.lastWordStandsThroughADriversRestartButNotIntoALaterEpoch`, and the two cases after it.

**Cost.** After a failover, hosts wait for one read, which runs beside the driver's start. An idle volume that is served is read every 20 s.
