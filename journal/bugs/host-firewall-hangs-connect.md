# No volume opened behind a stateful firewall

**Found by** a tester, which was a model, with `testing/faults/outside/host-firewall-hangs-connect.sh`.

**How it showed.** With the usual firewall on a host, an open got no answer, and no log said why.

**Cause.** The supervisor answered from another port than the one that was asked.

**Fix.** It answers hosts from that port. `connect` logs the reason once a guest has waited for 10 s.

**Test.** `SupervisorTest.hostIsAnsweredFromThePortThatItAsked`.

**Cost.** None.
