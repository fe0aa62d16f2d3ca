# In the Python sample, a hint for other work held up a promote

**Found by** a model that tested the samples and the agent.

**How it showed.** By reading. With a stand-in agent that answers a `get` with a `retry_after_ms` of 30 s, the promote came after 30 s instead of 2.

**Cause.** The steward slept through each hint, and did not look at its peer meanwhile.

**Fix.** It looks at every tick. An epoch's first promote goes at once, as in the Java sample, and a repeat waits for its own hint.

**Cost.** None.

**Test.** `test_a_promote_waits_for_its_own_hint_and_for_no_other` in `storage_server_test.py`.
