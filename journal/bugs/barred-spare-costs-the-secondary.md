# Barring the server that a move filled cost the secondary

**Found by** a tester, which was a model, with `testing/faults/pairs/barred-spare-costs-the-secondary.sh`.

**How it showed.** The attach of the new server was refused, and the primary dropped its healthy secondary too.

**Cause.** After the drain, the only way on from a lost link was a promote.

**Fix.** A barred server's filling [ends early](barred-server-is-sent-new-blocks.md). If the new server is lost after the drain, the primary takes up the link to its secondary and attaches that again. It serves only once that has ended the epoch, as the first attach may still be under way.

**Test.** `MoveTest.spareThatIsBarredAtAnyMomentCostsNoCopy`, and `CALLS_OFF` in `testing/model/supervisor.pml`.

**Cost.** One epoch.
