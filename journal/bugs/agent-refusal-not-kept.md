# The retry of a server with no copy gets a later record

**Found by** a model that tested the known issues.

**How it showed.** A server with no copy sent a keyed put, and was refused. After the record had changed, the retry was refused with the new record. The soak failed on this 41 times in 135,366 calls.

**Cause.** Such a server takes no slot, so its refusal left no receipt. Storing it among the receipts is what [let any server stop a volume's writes](stranger-spoils-keys.md).

**Fix.** The driver offers the refusal to the members before it answers. Each keeps the first that it hears of for that key, in memory, and the answer is the one that four of them have.
A server that has a copy again does the same, if it may have had none in an epoch since the one that it names. Each server has its own shelf and horizon, so a flood pushes out only its own notes.

A member takes no note of a key that is older than its seat, or than [the last note before its restart](loser-hangs-with-four-members.md), since one may have been lost. The answer is then `forgotten`. For that to hold, a key that is ahead gets its refusal only once its time has come.
This reads the cluster's clock. If most clocks are set back and the members are also restarted or replaced, a retry can show a later record, as before. No write is applied because of it.

**Wrong guesses.** The first model held that no fix was possible. The second proposed a second list of receipts in the cell's state, but Java clients of 0.5.0 compute states themselves and could not read it.

**Cost.** One more round trip for such a refusal, and up to 2 s more if its key is ahead. Up to 2 MiB of each node's heap. A first try is `forgotten` too if its key is that old to four members, as from a slow clock. Members of 0.5.0 keep no notes.

**A failed fix for clocks that were set back.** A restarted member took no note of a key up to its last note's stamp, even if that was in the future. That closed the case of a restart.
But after clocks had been an hour fast, a deposed primary's first try with a right key was `forgotten`, and that bound holds for all of a node's volumes (`clocksThatWereSetBackShutOutNoRightKey`).

**What is left.** In one history a key is refused under fast clocks, they are set back, the members die and are replaced, and the key comes again at its own time. In another a right clock has just made it. The new members have seen the same in both.
A write with no epoch needs [a receipt](small-faults.md).

**Test.** `KeyedRequestsTest.aServerWithNoCopyGetsTheSameRecordInEachTry`, and those after it up to `aFloodOfRefusalsPushesOutOnlyItsOwnServers`.
`norIfTheClocksWereSetBack` is an expected failure.
