# A secondary that could only send deposed a healthy primary

**Found by** a model that fixed [the deaf primary](deaf-primary-stops-failover.md), and tried the opposite cut on both samples.

**How it showed.** All packets to the secondary were dropped. It became primary without knowing it, and the host got an I/O error after 60 s.

**Cause.** Both copies gave up on each other after 1 s. A secondary's promote takes one round, so it is decided though no answer arrives, and it won the race.

**Fix.** The rule has a secondary wait longer than a primary. In the samples it waits 2 s.

**Not built.** A secondary could read before it promotes, which proves that it hears. That doubles the requests of a storm, and puts a read, which overload refuses first, before each failover. A cut can still begin between the two.

**What is left.** If the primary's own promote takes over about half a second, the deaf secondary can still win. Members cannot tell a server that hears from one that does not.

**Cost.** In the samples, I/O stalls for 2 s instead of 1 when a primary dies.

**Test.** `CopyTest.aPrimaryGivesUpOnItsPeerWellBeforeASecondaryDoes`. The race itself was run on real processes, with both samples. `SoundCallersTest.secondaryThatCannotHearDoesNotDeposeItsPrimary` is the expected failure.
