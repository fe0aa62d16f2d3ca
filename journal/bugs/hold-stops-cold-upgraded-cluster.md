# Below level 4, a hold or one late node made every node exit

**Found by** a model that tested upgrades.

**How it showed.** A cluster of 0.5.0 was started on 0.7.0 with one machine late. `rollout` held the upgrade, and all seven nodes exited, again at each start. They did so too if the late machine came up on 0.5.0.

**Cause.** Each node stopped itself for a hold, or for any one older node. All nodes see the same, so no cluster was left to take `upgrade finish`.

**Fix.** A node stops only if most nodes answer that they run an earlier release. Otherwise it goes on voting, and the level waits. Below level 4, `upgrade hold` is refused, `rollout` holds nothing, and `status` does not name the hold.

**Cost.** None.

**Test.** `UnfinishedUpgradeTest`, and the script `upgrade/hold-stops-cold-upgraded-cluster`.
