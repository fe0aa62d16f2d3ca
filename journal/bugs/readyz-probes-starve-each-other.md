# After a restart of all nodes, their readiness probes starved each other

**Found by** a model that tested upgrades.

**How it showed.** 24 nodes with 250,000 volumes restarted, and each was probed every 2 s. For a minute 23 of them answered 503 on `/readyz`, though the cluster was healthy.

**Cause.** A probe asks every node for a pass over its rows, and needed all answers within 2.5 s. A node made one pass for one asker, and told the others that it was busy. A probe that missed one answer threw the rest away.

**Fix.** One pass serves all who waited for it (`FormerSeats`), so `drain` and `remove` are no longer turned away either. The asker keeps each answer that found nothing for a minute, and waits 30 s for the rest across probes (`SeatInquiry`).
A request never joins a pass that is under way, since that pass may already have missed its seat.

**Cost.** A request waits for up to two passes.

**Test.** `ComebackTest.probesOfAllNodesAtOnceTurnNoneAway` and `answersThatComeTooLateForOneProbeServeTheNext`.
