# An agent never let go of a volume that its server had lost

**Found by** a model that used the agent as its manual says.

**How it showed.** 600 volumes came and went while the server followed them. The agent still held all of them, and half after a restart.

**Cause.** Only the answer to a caller's request released a volume. Watches and follows went past that.

**Fix.** When a watch or follow shows a held volume as lost, the agent reads it, and the answer decides as for any read. News alone releases nothing, since it can be stale. At a follow's first `current`, the held volumes that it has not named are read too, which covers those lost while the agent was off.

**Cost.** One read for each lost volume, one at a time. If that read fails, the volume stays until the next follow begins.

**Tests.** `AgentTest.letsGoOfWhatAWatchOrAFollowShowsToBeLost`, and the script `callers/agent-never-lets-go`.
