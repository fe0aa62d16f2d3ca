# The open vote of an oversized write held up a promote

**Found by** a model that recorded clients' calls under faults.

**How it showed.** A keyed `put` of 120 KB got three votes before its time ran out. The secondary then reached four members, with 10% loss, and its promote ended as unknown in 4 of 6 runs. 0.5.0 took up to 9.8 s.

**Cause.** A keyed write needs a slot even to be refused, and it was proposed whole. A promote must finish that slot, with 100 datagrams to and from each member.

**Fix.** A transaction whose values or conditions exceed what any volume can hold is proposed as one of 8 KiB with the same effect on every state. A shorter form of a refused condition worked too, but kept the script of [another bug](promote-stuck-on-unprovable-vote.md) from staging its large vote.

**Not chosen.** Spelling out the refusal that the known state gives would cover every large request. But an earlier command of the same slot may be skipped for its receipt, and the refusal would then be untrue.

**What is left.** A request that is large only by keys that it reads, deletes or expects to be absent, or by writes that it overwrites itself, is proposed whole. No ordinary caller makes one.

**Cost.** None.

**Test.** `OversizedTest`.
