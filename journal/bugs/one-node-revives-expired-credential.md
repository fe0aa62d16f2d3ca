# One node with a slow clock renewed an expired credential

**Found by** a model that tested the guards of 0.7.0.

**How it showed.** A node started with its clock five hours slow, and reached no other node. It renewed a credential that had expired two hours before, and all nodes then took the new one.

**Cause.** The node meant to stay silent while it lacked the time, but it always had its own machine's.

**Fix.** A node gives a later expiry only once it knows the cluster's time, and three others have told it theirs since the request came. It then judges the old credential again. Knowing the time is not enough, since the machine may have been paused since.

**Cost.** A renewal takes one more round trip, or a second beside a dead node. A node of this release renews only if three of the seven that it asks are upgraded. Renewals begin 15 days or more before the expiry.

**Test.** `SharedDoubtTest.aNodeThatWasPausedGoesByTheOthersTimeOnceThatIsConfirmed`, and the script `guards/one-node-revives-expired-credential`.
