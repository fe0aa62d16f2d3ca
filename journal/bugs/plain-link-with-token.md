# `up` printed a link that sent a token in the clear

**Found by** a model that read [the gateway's notes](../gateway.md).

**How it showed.** The status page's link was `http://127.../#token=...`. A local user who took a stopped node's port could serve a page that reads the token.

**Cause.** The link spared people the browser's question about the cluster's authority. A node's log and Harborline's check used `http` too.

**Fix.** All three use `https`, and a replay's cluster gets an authority. A node still answers plain HTTP on loopback, as callers of 0.5.0 may use it. `--api-security STRICT` ends that.

**Cost.** The browser must be told to trust `cluster.crt`.

**Test.** `CommandsTest.everyTokenExpiresAndAServersOnlyWhenItWasToldTo`.
`AccessTest.aTokenInTheClearIsRefusedByDefault` is the expected failure for what is left.

**The expected failure was checked** by a model that wrote none of it. Its node had no authority, and so could serve nothing but plain HTTP. It now has one, and still takes the token.
