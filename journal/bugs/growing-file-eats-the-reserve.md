# Another program takes a full primary's reserve, and nobody serves

**Found by** a model that tested the latest fixes of supervised volumes on real processes.

**How it showed.** A program retried appends on a full primary's disk. When the secondary was stopped, the volume went unserved, in four of four runs.

**Cause.** The reserve was a file that was emptied to make room for a state, and the other program took that room first.

**Fix.** The reserve is gone. States and counts are padded to 2,040 bytes and overwritten in place, each after a draft with a checksum. A folder of 0.7.0 gets that room when the agent starts. The disk's probe keeps its file, so an agent can also start on a full disk.

| option | why not |
| --- | --- |
| One file with two slots | `state.json` would be no JSON, for operators and for 0.7.0 |
| Swap two files by links and renames | A folder's entries can need room too |
| One write of a single sector | Long names do not fit |

**Cost.** Four small files for each copy. A save is still two syncs.

**Tests.** `FormsTest.statesAndCountsTakeNoNewRoom` and `tornSaveLeavesTheOldStateOrTheNew`, and the script `pairs/growing-file-eats-the-reserve`.
