# A barred server was refused as unknown

**Found by** a model that checked a history of clients' requests.

**How it showed.** A keyed attach of a barred server had only a few milliseconds left after its search. It was refused as `no_such_server`, and its key kept that reason.

**Cause.** The search cannot tell the two apart, so `AttachGuard` asks a member. It took silence for "not barred".

**Fix.** A denial now says whether the server is barred. If only nodes of 0.5.0 deny it and none gives its standing, the attach searches again, or ends unsent.
Our first form had only the second half. Nodes that restarted apart give no standing, so such attaches got no answer there.

**Cost.** None.

**Test.** `AttachGuardTest.aBarredServerIsNeverCalledUnknown`, and the test before it.
