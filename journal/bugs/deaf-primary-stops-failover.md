# A primary that could only send was never replaced

**Found by** a model that tested the samples and the agent.

**How it showed.** All packets to the primary were dropped. The secondary reached all seven members, but never asked them, and the host got an I/O error after 60 s.

**Cause.** The integration rule promoted only when the peer was silent, and a deaf primary goes on sending heartbeats.

**Fix.** The rule also promotes when the peer says that it hears nothing. In both samples a primary that has had no answer for half a second sends `PROBE`, which is answered but is no sign of life. The host's write now ends after about 3 s.
The [opposite cut](deaf-secondary-takes-over.md) had a fault too.

**Cost.** None.

**Tests.** `CopyTest.theHeartbeatsOfADeafPrimaryCountAsSilence`, and its twin in Python.
