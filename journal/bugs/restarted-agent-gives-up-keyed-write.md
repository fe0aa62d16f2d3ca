# A process that starts in a cut gives up on keyed writes early

**Found by** a model that checked a record of requests under faults. It is open, and no fix has been tried.

**How it shows.** An agent restarts in a cut, and gets a keyed attach with 10 s to run. It answers `unknown` with a retry hint after 0.5 s, though the cut ends 2 s later. A promote does not take this path.

**Cause.** `Desk.unlessAhead` asks for the cluster's time only once.

**To try.** Ask until the request's deadline, and give the write the time that is left.

**Test.** None yet.
