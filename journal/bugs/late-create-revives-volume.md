# A late `create` with no key brings a deleted volume back

**Found by** a review of the code, and then shown on real nodes by a model that worked on the catalog.

**How it showed.** A node is paused or cut off with a `create` in hand. The caller gives up, makes the volume at another node, and deletes it. The first node goes on, and the volume exists again, empty, in a higher epoch.

**Cause.** A try took whatever the catalog held when it got round to reading it, and read again whenever its claim lost.

**Fix.** A try with no key uses a deleted name only if both of these hold. Otherwise it fails, and is safe to send again.

- The deleted cell is the one that the try saw at its first look at the catalog.
- Its caller still waits, after the catalog has shown the deletion (`Requester`). The claim is bound to that version of the entry, so later delays do no harm.

A caller of HTTP or gRPC waits while its connection or stream is open. A cut can hold its hang-up back too, so a node trusts that for only 2 s. A Java caller waits until its future is done or cancelled.

**What is left.** A try that is delayed before it reaches a node, and whose hang-up does not come with it, as through a proxy that keeps its connection open. In one history the `create` was sent before the deletion and held on the way. In another it is sent after the deletion, to use the name again.
Every node gets the same bytes at the same times, on a connection that is open, so it must grant both or neither. A second model read this argument and found no way round it.

**Not built.** Granting neither, by requiring a key to reuse a name, would close that. It would also break every program that deletes and creates as the manual of 0.5.0 says, which names this limit and offers the key.
The tombstone's horizon cannot date a deletion, since a Java client's stamps are not times.

**Cost.** Reusing a name with no key takes 20 ms more over HTTP and gRPC, and gets a 503 if the node needs over 2 s to read the catalog. A caller that closes its half of the connection early gets no answer to it.

**Tests.** `RetriesTest.norDoesOneWithNoKey`, `CreationTest.aTryThatBeganBeforeAVolumeWasMadeDoesNotBringItBack` and `norDoesOneWhoseRequesterHasGivenUp`.
`KeyedRequestsTest.aLateTryOfACreationWithNoKeyDoesNotBringADeletedVolumeBack` is expected to fail, for what is left.

**Since 0.6.0.** Reusing a name over HTTP or gRPC [needs a key](../request-keys.md#reusing-a-deleted-name) after all. For a name that the catalog has folded, the [request's date](../folding.md#a-late-create-with-no-key) decides.
