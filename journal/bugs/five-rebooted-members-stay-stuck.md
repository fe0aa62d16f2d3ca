# Five rebooted members stayed stuck

The simulator's judge was wrong, and the nodes were right. The hunt for planted bugs met it in seed 4265 of `callers`.

**How it showed.** One cell ended with two void seats and five unwitnessed ones, which should be a quorum. It had not healed 330 s later, as one of the five answered with no seat. The first guess was a lost row.

**What happened.**

| at | event |
| --- | --- |
| 1.48 s | A member's log is damaged. It starts anew, and refills its seat |
| 1.70 and 1.78 s | Two other members die for good |
| 3.35 s | No swap has followed the refill. The member is restored from a backup older than the damage |
| 3.39 s | All lose power |

The backup has the seat's grant, but none of the votes cast since the refill. It hears of the fill and gives the seat up, as it must. That leaves four rebooted members, which [wait for a vouch](../../docs/disks.md#cells-that-wait-for-an-operator).

**Cause.** `Machine.standing` judged a seat by its grant alone, and knew nothing of fills. So it counted five members, and the simulated operator never vouched. It erred the other way too: a refilled seat counted as void, which could excuse a cell that should have healed alone.

**Fix.** A refilled seat has the standing of the disk that refilled it. A fill counts only on a machine whose disk the simulator has really changed. Asking the node for its standing was simpler, but would excuse any node that wrongly gave a seat up. After the vouch the cell must still become whole, and in this seed it does.

**Tests.** `AuditTest` scripts both errors. It asserts that it reaches the situation, which the seed no longer did.
