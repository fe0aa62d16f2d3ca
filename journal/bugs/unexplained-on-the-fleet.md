# Three results on the fleet were never explained

**Found by** a model that ran [the fleet of 992 machines](../fleet-waves.md). They are open.

| how it showed | the likely cause, which was not confirmed |
| --- | --- |
| A few writes in cuts did not commit, though their servers seemed to reach a majority | The majority was judged by the members from before the run, and repair had moved some |
| 111 of 992 machines gave up on fetching the roster | All asked the few seeds at once. A failover needs no such fetch |
| A returning rack's checks took seconds, with a p99 of up to 5.4 s | Its packets were lost or late while its nodes and tunnels met all their peers again |

No answer was wrong.

**Test.** None. They showed only at that size, and the slow return did not repeat on 21 machines.
