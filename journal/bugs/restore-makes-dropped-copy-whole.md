# A restore on the operator's word made a dropped copy whole again

**Found by** a model that tested the operator's tools. The fix of [trust-records-drops-the-living-copy](trust-records-drops-the-living-copy.md) had caused it, and 0.7.0 passes.

**How it showed.** A backup had s1 and s2. Then s2 was dropped, a host wrote, and the cluster was lost. `restore --trust-records` rightly named s1, whose agent first started without its disk.
It handed the volume to s2, the host read old blocks, and the good copy was overwritten when it returned.

**Cause.** s2 had been whole in the last epoch that the restore knew, and took that for proof that nobody had served since. With no claims, that epoch is only a lower bound. The operator's word covers the primary alone.
A volume with no room for `restored-from` had the same fault in its own cluster: the reset key `last-served` passed for proof.

**Fix.** `restored-from` says whether claims proved its last epoch. Only then can a copy that was not [named](plans-other-copy-is-not-whole.md) stay whole. With no such key, none can across a restore.

| other option | why not |
| --- | --- |
| Only keep the blocks of a copy from a later epoch | The host would still read old blocks, and write on top of them |
| Take a `bar` and an `attach` for the operator's word | The manual calls those steps always safe |

**Cost.** If the named primary has lost its disk after all, the volume waits for `trust-copy`. No rule can do better: s2 has the same disk, and the cell the same keys, whether or not it was dropped.
So the script `pairs/trust-records-drops-the-living-copy` now ends with that command.

**Test.** `EvidenceTest.butNotOnTheOperatorsWordAlone`, `RecoveryTest` for the key, `RECORD_IS_TRUSTED` in `claims.pml`, and the script `recovery/restore-makes-dropped-copy-whole`.
