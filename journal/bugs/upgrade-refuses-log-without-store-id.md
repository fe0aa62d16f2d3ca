# A whole log of 0.5.0 that lacked `store.id` could not be opened after a reboot

**Found by** a model that tested upgrades.

**How it showed.** A [cleaner](cleaner-deletes-store-id.md) took `store.id` from seven running nodes of 0.5.0. After a cold upgrade with a reboot every node exited. With no copy of that file, the only way on that it offered was an empty folder.

**Cause.** Such a log has no copy of its identity, and the mark was gone, so nothing said whose log it was. An operator had no way to say so either.

**Fix.** The refusal names an empty file to create in the folder. Its name holds the cluster and the node, so it is no word for any other. The log then opens as after any reboot.

**Why it still takes an operator.** The seats name the node, but no row names the cluster. The folder of a cluster that was founded anew, with the same names and addresses, looks the same. Opening that would bring its roster and volumes into the new one.

**Cost.** None.

**Test.** `VerdictTest.anEarlierReleasesLogWithNoIdentityFileAndNoMarkOpensOnTheOperatorsWord`.
