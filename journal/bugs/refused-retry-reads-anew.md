# A deposed server's repeat of a refused transaction has other values

**Found by** a model that tested the consensus core. 0.7.0 has it too.

**How it showed.** A deposed primary sent a keyed transaction that read a key, and was refused. The new primary wrote that key. The repeat was refused with the same record, but showed the new value. The manual promised the first try's values while the record is unchanged.
Nothing is applied, and the values are a true read.

**Cause.** A server with no copy gets no slot, so its refusal leaves no receipt, and each try reads anew.

**An argument that no fix is possible.** Take two histories: in one the first try came before the new primary's write, and in the other it never arrived. The cell is the same in both when the next try comes, so that try gets the same answer. One history asks for the old value, and the other for the new. Each way out breaks a stronger promise:

| option | what it breaks |
| --- | --- |
| Leave a receipt | Any server's credential could write to any cell, and push out the receipts of its copies |
| Answer `unknown` | A deposed primary's stale epoch is refused |
| Refuse with no values | A transaction's reads are answered either way, and programs index them |
| Members or gateways remember the first values | Nothing, but it holds only until that memory is lost, and a try cannot tell that it was |

[The same argument](../request-keys.md#a-promise-had-to-go) had ended the promise of the first record. The sentence on values had overlooked it.

**Checked** by a model that wrote none of it. The argument fails. The cell is the same in both histories only because the first try leaves nothing, and a trace need not take a slot or a copy's room.
The earlier argument does not carry over either: the manual lets a retry end as `forgotten`, so bounded memory is no obstacle.

**Open.** This fix is left to try. Before such a refusal is answered, a quorum saves its key and values in a row beside the state, as members already do for [large reads](large-reads-wipe-receipts.md).
The row has a bounded room, and a horizon for each server. A later try reads a quorum's rows. It gets the saved values, or `forgotten` if its key is under that horizon, or else reads anew.
No record, key or receipt of the volume changes. A swap must carry the row or its horizons. It costs such a refusal a round trip and a sync, and a stale epoch whose key is under the horizon ends as unknown.

**Test.** `KeyedRequestsTest.aRetriedRefusalHasItsFirstValues` is an expected failure for a server with no copy, and so is the script `paxos/refused-retry-reads-anew`.
