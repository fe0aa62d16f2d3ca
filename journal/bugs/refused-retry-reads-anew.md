# A deposed server's repeat of a refused transaction has other values

**Open.**

**Found by** a model that tested the consensus core. 0.7.0 has it too.

**How it showed.** A deposed primary sent a keyed transaction that read a key, and was refused. The new primary wrote that key. The repeat was refused with the same record, but showed the new value. The [manual](../../docs/api.md#retries) promises the first try's values while the record is unchanged.
Nothing is applied, and the values are a true read.

**Cause.** A server with no copy gets no slot, so its refusal leaves no receipt, and each try reads anew.

**Fix.** None was tried. A receipt would let any server's credential write to any cell. Answering `unknown` would keep the promise, but would take from a deposed primary the refusal that names its successor.

**Test.** The script `paxos/refused-retry-reads-anew`.
