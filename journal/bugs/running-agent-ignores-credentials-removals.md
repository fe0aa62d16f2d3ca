# A running agent took a new credential, but not its list of removed nodes

**Found by** a model that tested [that list](removed-old-nodes-ignore-cluster-file.md).

**How it showed.** An agent was cut off while seven nodes were removed and their cells recovered. Its credential was replaced by one that named them, and they still granted its promote.

**Cause.** A client read a file's removals only at its start.

**Fix.** It takes them from each replaced credential or cluster file, with the seeds.

**Cost.** None.

**Test.** `ClientLoopTest.theRemovalsInAReplacedFileCountAtOnce`.
