# Harborline: using the client for real

Tidepool can be right about every epoch while its user still loses data. The sample was written to find the order of
steps that loses none, and to see what the client makes hard.

## Choices

The alternatives here were rejected by reasoning, and not built.

- **Copy, then attach.** Attaching first lets a server with half the blocks promote. It would have to hold itself back,
  and remember that across a crash. With the attach last, Tidepool's own refusal does that work.
- **No state for "attach unknown".** The primary saves its recruit before it asks, and treats it as a secondary from then
  on. The only way to drop any mirror is an answered promote, which also shuts out an attach that is still under way.
- **A secondary keeps mirroring while it promotes.** Refusing the primary first looks safer, but then one false alarm
  during a Tidepool outage stops the volume. It is not needed: whatever the old primary acknowledges is on the secondary.
- **Reads go to the secondary, not to `check`.** A `check` on each read would stop a healthy pair when Tidepool is down.
- **Hosts number their writes.** Otherwise a write that timed out could arrive late, and undo a newer one.

## A stall that was the sample's own

The first run stalled for 1.07 to 1.12 s under four faults, and for 3.03 s when only the secondary's answers were lost.
There each host request held the copy's lock for a 500 ms timeout, and the steward needs that lock to take in its grant.
Turning hosts away at once while the mirror is silent brought it to 1.63 s, and 1.63 s again in a second run. The extra
half second fits the steward's own heartbeat, which waits out one more timeout. That was left, to keep one thread.

## Does the test see anything?

Three bugs were planted, one run each. All were caught.

| planted bug | what failed |
| --- | --- |
| re-mirroring skips blocks | a block read back at version 401, after 1,378 was acknowledged |
| the primary does not mirror to its recruit until the attach is answered | version 1,619 after 1,952 |
| a copy accepts mirrored blocks of an older epoch | a write of epoch 1 was acknowledged after writes of later epochs |

The first of them survived five faults before it was seen. The likely reason is that a host rewrites its blocks within a
fraction of a second, which repairs a bad copy before the next fault. A larger volume with cold blocks would be a sharper test.

## What changed in the client

- The locations file needed the user to call `saveLocations()` after each `hold` and on a timer. The sample's first draft
  saved once and never again. The client now does it.
- `retryAfter()` was only on `NotApplied`, so a retry loop needed a type test. Every reply has it now.
- `VolumeRecord.hasCopyOn(server)` answers the question that comes before each promote.

Still awkward: `VolumeRecord`, `NewVolume` and `Bytes` come from core's packages, so the client is three jars.

## Judged by fio and qemu-io

`fio`'s NBD engine does not reconnect, so a server that dies cannot be the one that speaks NBD. `NbdServer` therefore runs on the
host, and looks for the primary as a multipath driver would. The Python server speaks the Java one's packets, so one script judges both.
The volume grew to 256 blocks, so that each fault has blocks that nothing overwrites.

Bugs were planted in the Python server, one run each.

| planted bug | first draft of the check | now |
| --- | --- | --- |
| re-mirroring skips two blocks | missed: the returning server still had them | caught, since a killed server loses its blocks and cold ones are read after each fault |
| a promote is taken as granted whatever the answer | caught | not run again |
| a write is acknowledged before it is mirrored | not run | caught |
| a write is acknowledged after its mirror has timed out | missed | missed. The likely reason is that the host's timeout is the same, so that it never hears that answer |

## The stalls in `FailoverTest`

| fault | longest time without an acknowledged write |
| --- | --- |
| primary killed | 1.09 s |
| secondary killed | 1.11 s |
| the primary's packets to the secondary are lost | 1.14 s |
| the secondary's packets to the primary are lost | 1.63 s |
| the primary is heard only by hosts | 1.07 s |
| an `attach` goes unanswered, and then the pair is cut | 2.16 s |
| every Tidepool node killed | 0.02 s |

The sample waits for 1 s of silence before it promotes, and for up to 0.5 s in a call to its peer. Those waits are most of
each stall. The unanswered `attach` has two failovers. The figures are from one run of 43 s, on 2 cores of a busy AMD EPYC machine.
