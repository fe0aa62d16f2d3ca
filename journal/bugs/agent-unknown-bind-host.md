# An agent whose `--bind` host was not found stayed down

**Found by** a model that tested the samples and the agent.

**How it showed.** It exited with 2, which the packaged unit never restarts. A name server that is late at boot is enough for that.

**Cause.** The option's parser looked the name up, so a failure counted as bad input.

**Fix.** The socket reports it, with exit code 70, as a node's does.

**Cost.** A misspelt host is tried for ever.

**Test.** `AgentStartTest`.
