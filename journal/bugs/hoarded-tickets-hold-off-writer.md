# A reader that hoards tickets can hold off a writer

**Found by** a model that tested the fixes to retries, readers and addresses, from reading the code.

**How it showed.** Only in the simulated cluster, with an open vote and members that cannot reach each other. A reader that breaks the protocol takes a ticket for a [led round](reader-needs-members-to-meet.md) each second, and shows it only to the leader, so each is a round higher. Later it shows them to the other members, one after another. After 22 minutes of hoarding, a put that reached those six members ended as `no_majority` at its timeout of 1 s. Nothing was lost.

The same put took 4 ms if the tickets were not shown, and 117 ms if it also reached the leader, whose promise is as high as any ticket.

**Cause.** `LedRounds.promise` checks a ticket's seal but not its age. A writer's round is its wait in milliseconds, and it outbids a higher rival only once that stands still. So each second of hoarding buys about a millisecond of delay, until the slot is decided.

**Promotes and attaches were not held off.** Each of their tries jumps tens of thousands of rounds, which takes hours to hoard.

**No fix was tried.** Only the leader knows a ticket's age.

**Test.** `LedRoundTest.norAWriter` is an expected failure, with a smaller hoard and a timeout of 200 ms. The test before it shows that a promote is answered.
