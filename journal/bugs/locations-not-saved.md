# The locations were not saved at close, after a failed save, or after a move

**Found by** a model that tested the Java client.

**How it showed.** In each case the file lacked a held volume's location, for up to 10 minutes or for good. A restarted server then needed the catalog.

**Cause.** The file was written only when one of three callers said that it was stale, and that mark was cleared before the write.

**Fix.** Marking each change of a route would have needed a call in every place that moves one. Instead, in any second in which a packet arrived, the client compares what it would write with the file. It does so again after a failure, and at close.

**Cost.** A busy client encodes its held routes once a second, on its loop. `close` waits for the disk.

**Test.** `ClientAndNodesTest.theLocationsAreSavedAfterAFailureAfterAChangeAndAtClose`.
