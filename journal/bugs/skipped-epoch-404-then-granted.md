# A 404 for the epoch between two volumes did not hold

**Found by** a model that tested names and keyed writes.

**How it showed.** A volume was deleted in epoch 1, and a keyed request for epoch 2 got a 404. The name was created again, in epoch 3. The retry of a promote was granted as a repeat, and a server's put or attach was refused. Nothing was applied.

**Cause.** That epoch was treated as one of the deleted volume, which needs no fence. But to the new volume it looks like the one just before its own.

**Fix.** Any epoch after the deleted volume's last counts as still to come.

**Cost.** For that epoch, which no server ever had, a keyed promote or a server's write is `unknown` with the reason `no_such_volume`.

**Test.** `KeyedRequestsTest.andForTheEpochThatTheNamesNextVolumeSkips`.
