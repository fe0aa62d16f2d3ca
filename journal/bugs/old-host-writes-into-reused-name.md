# A deleted volume's guest wrote into the next volume of that name

**Found by** a tester, which was a model, with `testing/faults/lifecycle/old-host-writes-into-reused-name.sh`.

**How it showed.** The guest outlived its `connect`, and kept trying the port. A new `connect` for the name's next volume took that port, and the old guest's write landed.

**Cause.** A guest names only a port and an export, so `connect` cannot tell an old guest from a new one.

**Fix.** While a guest may come back, an empty file in `/dev/shm` ties the port and name to one volume. `connect` refuses that port for another volume of the name, and says how to free it. A restored volume keeps its port. See [the design](../gate.md).

**Test.** `HostRelayTest.portOfADeletedVolumesGuestIsRefusedToTheNextOfThatName`, and `PortMarkTest`. The script now moves to another port when it is refused.

**Cost.** After a guest was cut off or killed, a reused name needs another port or the file's removal. A `connect` in a container must share `/dev/shm` with its successors.
