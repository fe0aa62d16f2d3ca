# After a zone's power cut, a slow machine stays swamped

**Found by** a model that looked for [healing that does not end](../zone-heals.md), in simulation.

**How it showed.** Of 72 nodes, three share a core on which a message costs 4 ms, twice what it costs the others. That core carries its share of 60 requests a second until the zone loses power. Afterwards its socket held 1.6 to 2 s of messages at every look for ten minutes.
Of the 121 volumes that had kept five disks, 16 could not be read within 10 s at the end. We infer that those needed that machine.

**Cause.** After five minutes, witnesses' ticks took 23% of that core, clients about 20% and their repeats 10%. Repair took about 40%, of which two thirds were reads and their repeats.
Each node limits itself to one round at a time with a swamped member, but 69 nodes together fill whatever room there is. A swap that fails leaves offered seats, whose nodes then read the cell every 5 s. So do those of the cells that wait for a vouch.

**Open.** [A rest after each such round](../../experiments/repair/gate-rests.patch), eight times as long as the round, took a third of those reads away, and the socket stayed full. The catalog's reads, the searches for cells and the clock's questions do not pass that gate, and a node forgets within seconds that a member is swamped.
Left to try is one limit for all background requests to a node, which lasts until that node has answered promptly.

**Test.** `ZoneRebootTest.aMachineThatIsTwiceAsSlowCatchesUp` is an expected failure.
