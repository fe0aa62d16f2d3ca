# A server that was added again could not fail over through a member that missed the addition

**Found by** a model that tested the guards of 0.7.0.

**How it showed.** The agent reached four members, and one of them still took its server for removed. Each promote ended with `credential_revoked`.

**Cause.** A node refused every credential of a removed server, even one issued after the removal. So the caller could not bring it the newer entry either.

**Fix.** A removal raises the generation, so credentials and tokens go by that alone, and the veto keeps a removed server from any copy. `token` refuses a removed server, as `credential issue` does.
`add-servers` names the nodes that missed a returning server, and leaves them the notices of a bar, so that no `unbar` is needed. It exits with 4 if it cannot.
A timeout is no longer blamed on an expiry or a key by one node's word, if another node has taken the credential since. That takes four. One node's word still proves a revocation.

**Cost.** A token that an earlier release made for a server after its removal can read.

**Test.** `TokenCheckTest.aGatewayThatMissedTheReturnOfAServerTakesItsNewToken`, `MissedRevocationTest.aTimeoutIsNotBlamedOnTheCredentialByOneNodesWord`, `CredentialsTest.theNodesThatMissTheReturnOfAServerAreNamed`, and the script `guards/readded-server-cannot-fail-over`.
