# A reader that hoards tickets could hold off a writer

**Found by** a model that tested the fixes to retries, readers and addresses, from reading the code.

**How it showed.** Only in the simulated cluster, with an open vote and members that cannot reach each other. A reader that breaks the protocol takes a ticket for a [led round](reader-needs-members-to-meet.md) each second, and shows it only to the leader, so each is a round higher. Later it shows them to the other members, one after another. After 22 minutes of hoarding, a put that reached those six members ended as `no_majority` at its timeout of 1 s. Nothing was lost.

The same put took 4 ms if the tickets were not shown, and 117 ms if it also reached the leader, whose promise is as high as any ticket.

**Cause.** `LedRounds.promise` checks a ticket's seal but not its age. A writer's round is its wait in milliseconds, and it outbids a higher rival only once that stands still. So each second of hoarding buys about a millisecond of delay, until the slot is decided.

**Promotes and attaches were not held off.** Each of their tries jumps tens of thousands of rounds, which takes hours to hoard.

**Fix.** A ticket stays in the round of the leader's promise, a small random step above it. A round holds some 65,000, so a writer's next millisecond outranks hours of hoarding. The ballot's low bits name the leader's seat, so two leaders never share one.
Giving out the same ballot again was rejected: a reader could climb by taking turns between two leaders.

**Test.** `LedRoundTest.norAWriter`, and the test after it.
