# A host of a retired key kept the gate that it had opened under the new one

**Found by** a tester, which was a model, with `testing/faults/pairs/retired-host-keeps-the-new-keys-gate.sh`.

**How it showed.** A host with a credential of the old key opened its volume after `keys activate`. It wrote for all 70 s that were watched after `keys retire --force`.

**Cause.** A node gave every caller a pair's secrets under all keys of the ring. The gate went by the new key's secret, which the retiring left good. A leaked cluster file could fetch any pair's new secret in the same way.

**Fix.** At level 6 a caller gets the secrets of its own key and of earlier ones only. Two parties may then have different latest secrets, so a note is sealed under both, and an answer under the one that opened the question.
A party whose credential is replaced asks for its secrets again at once.

| other way | why not |
| --- | --- |
| Hold back later secrets only from hosts | A leaked cluster file or server's credential would still get them |
| Seal all notes under the oldest key | At the retiring, two servers drop it up to 20 s apart, and their pair breaks |
| Seal once, and wrap the note's key for the other secret | Whoever has the old secret learns that key, and can forge a note that passes as of the new one |

**Cost.** During a rotation a note is twice as long. An agent or `connect` of 0.7.0 seals only once, and reads only the first copy. So at level 6 it cannot talk with a party whose credential is of another key, and its pair falls back to one copy. Upgrade those before a rotation.

**Tests.** `PeersTest.noKeyOfAHostOutlastsItsClusterKey`, `SealsTest.partiesOfDifferentKeysHearEachOtherButAnAnswerNeedsTheLatestOfBoth`, the script, and `pairs/rotation-keeps-the-pair`.
