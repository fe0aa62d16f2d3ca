# `create` and `bar` ignored their timeouts

**Found by** models that tested the Java client, the API, and histories under faults.

**How it showed.** With a timeout of 500 ms and a cut, `create` ended after 5 s, and `servers` and `bar` after 10 s. Over HTTP, a `create` that was given 9 s gave up after 5.

**Cause.** Each step had a fixed limit, and nothing bounded their sum.

**Fix.** `create`, `servers`, `bar`, `unbar` and the removal of a server get the caller's deadline, in Java, HTTP and gRPC. A call that is cut short ends as unknown, since its last step can still land. A creation sends no claim after its deadline. A change to a server begins only if a node has answered in time, and once begun it runs on.

**Cost.** A `bar` that needs more than 10 s, as with thousands of volumes or a silent node, now ends as unknown under the default timeout. The command line allows an hour. `createAll` has no deadline, as its list may hold millions.

**Test.** `CreationTest.aCreationEndsByItsDeadlineAndClaimsNothingAfterIt`, `LongLivedCallerTest`, `DeadlinesTest` and `SilentClusterTest.aCreationEndsAsUnknownAtTheTimeout`.
