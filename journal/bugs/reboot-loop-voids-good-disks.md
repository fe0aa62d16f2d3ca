# Members that rebooted 64 times voided their own seats

**Found by** a model that tested disks and reboots.

**How it showed.** Four members were in a loop of reboots while the other three were away. When all seven ran again, every cell was lost.

**Cause.** A node kept 64 incarnations, on the belief that each began with the renewal of all seats before it. But repair offers seats before it has a quorum.
So each boot added an incarnation, and pushed out the only one that held seats.

**Fix.** An incarnation is forgotten only once no row has a grant of it (`HeldLabels`). An open offer counts, since it may have been decided unheard. A row that cannot be read keeps them all.

**Cost.** From its fourth incarnation on, a node decodes its rows once more at each start. While the loop lasts, each boot adds 11 bytes to one row.

**Test.** `RebootTest.fourMembersInALoopOfRebootsKeepTheirSeatsAndShowThatTheyWait`.
