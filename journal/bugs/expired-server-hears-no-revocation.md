# A server whose credential had expired kept revoked hosts

**Found by** a model that read the code.

**How it showed.** Its pairs and hosts went on, and a host that was revoked later kept its connection.

**Cause.** The nodes' refusal was taken for silence, in which the last word stands.

**Fix.** If the gate's read of `writers` is refused for the server's own credential, it closes every connection. The primary also stops its beats, so the secondary takes over. A new credential ends that.

**Cost.** A volume is not served while both of its servers' credentials have expired.

**Tests.** `GatesTest.serverWhoseCredentialHasEndedServesNobodyUntilItHasAnother`, and the script `pairs/expired-server-hears-no-revocation`.
