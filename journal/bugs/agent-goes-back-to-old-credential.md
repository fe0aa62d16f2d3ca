# One node's refusal sent an agent back to its old credential

**Found by** a model that tested access and bars.

**How it showed.** During a rotation one node ran for 15 s with an old cluster file. The agent went back to key 1 for good, and `keys retire` stayed refused.

**Cause.** After any one refusal, `CredentialKeeper` tried its spare, and took it if any one node did. While refusals went on it also renewed nothing.

**Fix.** It puts both credentials to the same seven nodes, and changes only if over twice as many take the spare. If it gives up the file's credential though some nodes take it, it tries that one again every 10 s.
Our first try went by the larger count, and the test showed 7 nodes for the old key beating 6 for the new. Staying while any node takes the one in use would not do: one stale node could then hold an agent on a retired key.

**Cost.** 14 probes in place of one, every 4 s while refusals go on.

**Test.** `AgentCredentialTest.oneNodeThatLacksTheNewKeyDoesNotSendItBackToTheOldOne`.
