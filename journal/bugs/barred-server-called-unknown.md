# A barred server was refused as unknown

**Found by** a model that checked a history of clients' requests.

**How it showed.** A keyed attach of a barred server had only a few milliseconds left after its search. It was refused as `no_such_server`, and its key kept that reason.

**Cause.** The search cannot tell the two apart, so `AttachGuard` asks a member. It took silence for "not barred".

**Fix.** Without an answer it searches again, or ends unsent.

**Cost.** None.

**Test.** `AttachGuardTest.aBarredServerIsNeverCalledUnknown`.
