# `drain` or `undrain` brought a removed node back

**Found by** a model that tested swaps.

**How it showed.** A seed was cut off while n9 was removed. `undrain n9` met that seed first and exited with 0. The cluster then counted n9 as down, and let a new node take its name.

**Cause.** A role was an entry like any other, where the last writer wins. An editor that met the removal wrote its own role again, with a higher version.

**Fix.** A removal has the highest version that an entry can have, so it wins every merge, on nodes of 0.5.0 too. A node raises each removal that an earlier release wrote to that version.
`RosterChange` refuses any other role for a removed node. That refusal alone would not do: a side that was cut off can count its versions past the removal's.

**Cost.** None. The stored form is the same.

**Tests.** `RosterTest.aRemovalOutlastsAnyRoleThatComesThroughAStaleCopy` and `aRemovalByAnEarlierReleaseBecomesFinalToo`.
