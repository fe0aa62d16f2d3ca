# A running client ignored the seeds of a replaced credential

**Found by** a model that tested the samples and the agent.

**How it showed.** An agent was paused while all nodes were replaced. With a new credential in place, it granted no promote in 40 s, and needed a restart.

**Cause.** Only the keys were taken from a file that was read again.

**Fix.** `GivenSeeds` takes its seeds too. Unknown ones are also asked for the list of nodes, and whether they take a new credential. A known node's new address takes turns with its old one, as at a start. The same agent now grants a promote within 2 s.

**Cost.** If a file is given a wrong address for a node that is down, the client can take 2 s longer to see it return.

**Test.** `AgentCredentialTest.followsTheSeedsOfANewCredentialWhenItsOwnAreGone`.
