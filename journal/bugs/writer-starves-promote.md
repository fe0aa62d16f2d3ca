# A near writer starved a far promote or attach

**Found by** a model that tested consensus.

**How it showed.** With a round trip of 100 ms, a promote and an attach each ran out their 10 s beside 27 writes a second.

**Cause.** A writer gave way to an urgent ballot for 20 ms, and then took it for left over. A proposer that needed longer between its phases always found its promises broken.

**Fix.** An urgent ballot's round now also holds its proposer's slowness: its last round trip, or the time that it has waited if that is longer. Writers give way for three times that, up to 2 s.
The route remembers since when, so that writers with short timeouts get past a promote that has died. A promote or attach that is bound to be refused is no longer urgent,
since a dropped server's keyed promotes starved a failover in the same way. On real nodes at 100 ms the promotes took 229 and 226 ms, and the attach 459 ms.

| other way | why not |
| --- | --- |
| A fixed longer wait | Every left-over promise would stop writers for that long, and some caller is always slower |
| Doubling with the number of tries | A caller at 100 ms loses its first four tries |
| Members refuse ordinary ballots for a time | It would bind older clients too, but puts a timer into the acceptor |

**What did not work.** The first version stopped a cell's repair for good, as the fleet simulator showed. Repair starts each try with a new route and had 2 s for it, so it never waited a dead promote out.
A party that has decided nothing in a cell now gives way for at most a third of its timeout.

**Cost.** A slow promote that dies stops the volume's writes for up to 2 s. Writers of 0.5.0 still give way for only 20 ms.

**Test.** `RivalsTest`, with round trips of 30, 100 and 400 ms.
