# `rollout --back` exited with 0 and left most nodes on the new release

**Found by** a model that tested the upgrade.

**How it showed.** One rollout upgraded all nodes, and a second one stopped at its first step. `--back --release 0.6.0` took one node back, and reported success.

**Cause.** The second rollout replaced the first one's record, and `--release` was checked only for what the record named.

**Fix.** The way back ends by asking every node for its release. If any differs from `--release`, it names them, says how to take them back, and exits with 5. Carrying the first record over was not chosen: it would miss nodes that were upgraded by hand, or with another record.

**Tests.** `RolloutTest.theWayBackNamesTheNodesOnAnotherReleaseThatItsRecordLacks`, and the script `upgrade/back-forgets-first-rollout`.
