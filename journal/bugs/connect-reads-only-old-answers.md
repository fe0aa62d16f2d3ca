# `connect` read only old answers after its primary was paused

**Found by** a tester, which was a model, with `testing/faults/pairs/connect-reads-only-old-answers.sh`.

**How it showed.** After the primary's agent was paused for 15 s, a guest waited for good.

**Cause.** The agent answered all queued questions at once. `connect` read one answer for each new question, so every answer was stale by its turn.

**Fix.** It reads until its socket is empty, and takes the newest answer.

**Test.** `HostRelayTest.answersThatHavePiledUpHideNoNewerOne`.

**Cost.** A millisecond for each connection.
