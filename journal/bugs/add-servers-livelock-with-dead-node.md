# With one node dead, many `add-servers` of new racks never ended

**Found by** a model that tested the fixes to the roster. It came with [one of them](attach-passes-in-doubt.md), and was never released.

**How it showed.** Sixteen commands began together, each with a new rack. Fifteen had not ended after 60 s.

**Cause.** Editors of new racks take turns by raising a flag and reading all flags. That read waited out the dead node, and the pause after a collision was shorter than the wait. So some flag was always up.

**Fix.** The read ends once it must have met every confirmed flag, and the pause doubles with each collision.

**Cost.** None.

**Test.** `RosterTest.manyEditorsOfNewRacksAllGetTheirTurnBesideADeadNode`.
