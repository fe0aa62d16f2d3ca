# A waiting `keys` step wrote back an old cluster file

**Found by** a model that tested keys, credentials, backups and upgrades.

**How it showed.** `seeds` ran while `keys retire --wait` waited. The file then lost its list of removed nodes.

**Cause.** The step read the file before its wait, and wrote that copy.

**Fix.** It reads the file again, and refuses if the keys have changed.

**Cost.** None.

**Test.** `UpkeepTest.eachStepOfAKeyRotationWaitsUntilItIsSafe`.

**Checked** by a model that wrote none of it. The test fails without the second read. It does not cover the refusal when the keys have changed.
