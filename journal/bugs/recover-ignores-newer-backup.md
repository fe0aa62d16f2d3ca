# `recover` brought back a deleted volume in place of the backup's newer one

**Found by** a model that tested the operator's tools.

**How it showed.** The data folders were copied. A volume was then deleted and created again, and a backup was taken. After a restore
from the files, `recover volumes --backup` gave the volume the primary and the keys of the deleted one.

**Cause.** Images were compared only within one cell. Any survivor beat any image of another cell.

**Fix.** Epochs order the cells of one name, so the backup wins if it is of this cluster and has the higher epoch.
The reverse mistake is gone too: a cell with no survivor took the keys of any earlier cell of its name, perhaps another owner's.
Now it takes only its own cell's image, and the output tells how to get the other.
`recover --backup` also checks the clocks against the backup's date, as `restore` does.

**Cost.** A volume with no survivor, whose only backup is from before an earlier recovery, needs `recover`, `delete` and `restore` to get those keys.

**Test.** `SalvageTest.aBackupIsUsedOnlyIfItIsNewerThanTheSurvivors`. It used to assert that an empty wreck takes any cell's image.
