# A node behind a cut leaves its cells out of the census

**Open.** `RaceTest.theCensusSoonShowsARepairInAStormThoughACutLasts` fails.

**How it shows.** In a storm one node dies, and another cannot hear five of its six partners. All cells are whole after about 10 s, but that node counts none of its own, and the census settles only after up to 175 s. We have not found why.

**Found** when [the check for bars](../proof-of-no-bar.md) changed the test's random draws. Without that change the census took over 20 s on 35 of 400 seeds, and over 88 s on 4. With it, it did on 4 and 2 of 27, which include the test's own seed. So the fault is older, but we have not ruled out that it became likelier.
