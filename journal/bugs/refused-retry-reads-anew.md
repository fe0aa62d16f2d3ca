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

**Two fixes that failed.** Both end a try as `unknown` unless it can prove that its values are the first try's. The argument above does hold for any rule that leaves no trace: it must give a first try after a write whatever it gives a retry.

- [Only if unwritten](../../experiments/rounds/refusal-only-if-unwritten.patch): the refusal is given only if the receipts show no write in the present epoch.
- [Notes](../../experiments/rounds/refusal-notes.patch): a quorum keeps the key's first values in memory. To need no clock, only members that saw the epoch begin count, and only until they restart.

In simulation, a deposed primary tried, and tried again after the key had changed. All 20 seeds of each row agreed. Each entry has the first try's answer, and then the retry's.

| when it comes back | now | only if unwritten | notes |
| --- | --- | --- | --- |
| At once | refused, wrong | unknown, unknown | refused, unknown |
| With its rack, after an attach | refused, wrong | unknown, unknown | refused, unknown |
| The same, and two other members have restarted | refused, wrong | unknown, unknown | unknown, unknown |
| After a rolling restart | refused, wrong | unknown, unknown | unknown, unknown |

Neither was kept. Where the first try is unknown, so is every such request until the epoch ends, and that breaks the promise that a deposed primary's stale epoch is refused.
By reading, the notes also fail on an old disk, whose member sees the epoch begin a second time.

**Not tried.** Notes on disk. They need a bounded row beside the state, with a horizon for each server, which every swap and refill carries. That is the kind of mechanism that [request keys gave up](../request-keys.md#the-problem), after 44 bugs.

## The fix

Leaders first took the table's second option, `unknown`. But a deposed primary then repeats its key for ever, and never learns from that call that it must stop serving. That is worse than what it cured.

So the third option was taken: the refusal has the record, and no values. No try can show a newer value or a false one, and the stale epoch is refused.
The cost is one exception to "reads are answered either way", for a keyed transaction of a server with no copy. The same request with no key has its values.

Showing the values while no key was written in the epoch was left out. A program would then work in its tests and fail in service.

**Test.** `KeyedRequestsTest.aRetriedRefusalHasItsFirstValues`, and the script `paxos/refused-retry-reads-anew`.
