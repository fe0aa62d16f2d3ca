# A deposed server's repeat of a refused transaction has other values

**Found by** a model that tested the consensus core. 0.7.0 has it too.

**How it showed.** A deposed primary sent a keyed transaction that read a key, and was refused. The new primary wrote that key. The repeat was refused with the same record, but showed the new value. The manual promised the first try's values while the record is unchanged.
Nothing is applied, and the values are a true read.

**Cause.** A server with no copy gets no slot, so its refusal leaves no receipt, and each try reads anew.

**No fix is possible, so the manual was corrected.** Take two histories: in one the first try came before the new primary's write, and in the other it never arrived. The cell is the same in both when the next try comes, so that try gets the same answer. One history asks for the old value, and the other for the new. Each way out breaks a stronger promise:

| option | what it breaks |
| --- | --- |
| Leave a receipt | Any server's credential could write to any cell, and push out the receipts of its copies |
| Answer `unknown` | A deposed primary's stale epoch is refused |
| Refuse with no values | A transaction's reads are answered either way, and programs index them |
| Members or gateways remember the first values | Nothing, but it holds only until that memory is lost, and a try cannot tell that it was |

[The same argument](../request-keys.md#a-promise-had-to-go) had ended the promise of the first record. The sentence on values had overlooked it.

**Test.** `KeyedRequestsTest.aRetriedRefusalHasItsFirstValuesUnlessItsServerHasNoCopy` asserts both cases. It replaces a script that asked for the first values.
