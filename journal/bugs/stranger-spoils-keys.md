# Any server's token could stop another volume's keyed writes

**Found by** a model that tested the known issues.

**How it showed.** A server with no copy sent keyed transactions, with keys 1.8 s ahead. All were refused, but the primary's own puts and its attach then ended as `forgotten`.

**Cause.** The node ran them with its own rights, so each refusal took a slot. Their receipts pushed out the primary's, and raised the horizon.

**Fix.** A request now carries the token's server to the proposer, which treats it as that server's credential is treated. If the record does not name the server, the request gets no ballot and no slot. It is answered from a receipt or a read.

**Cost.** Such a refusal has no receipt, so [its retry showed a later record](agent-refusal-not-kept.md) until the members took notes. A write that might still succeed is `forbidden` with the record, where it was `refused`. [A few with no epoch](small-faults.md) are now refused again.
A server that was attached since the node last saw the volume pays one more round trip.

**Test.** `KeyedRequestsTest.aServerWithNoCopyLeavesNoTraceInAVolumeOrInTheCatalog`.
