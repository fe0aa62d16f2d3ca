# Holding a guest's connection

`connect` of 0.8.0 copied bytes, and broke the guest's connection at each failover. It relied on QEMU's `reconnect-delay`, which Debian's libvirt does not pass on. Such a guest got I/O errors in a planned switchover.

Now a `Session` speaks NBD on both sides. It keeps each request until its whole answer has come, and repeats the rest at the next gate, after the options that the guest agreed on.
It holds up to 32 MiB of writes for a guest. Answers are passed on only when whole, as NBD cannot take half a read back.

## The danger

A gate ordered connections as it accepted them, and broke an earlier one at its next write. A relay that connects again would be the latest each time.
So a host that was cut off with a write under way would come back, and put it over another guest's newer one. `outside/held-write-lands-late` plays that, and passes on 0.8.0, so it had to go on passing.

| option | fault |
| --- | --- |
| The relay knows its own later guests | Hosts may share a credential, so the later guest can be elsewhere |
| The gate remembers the latest guest | A failover forgets it |
| The primary tells its mirror in each beat | A restart of an only copy forgets it, and it changes the rule between the copies |
| Repeat writes only if the gate is sure | An only copy's restart would give guests errors |
| **A key in the cell** | Chosen. It costs one write for each guest's start, and none at a failover |

Each guest gets a *tenure* at its first connection, and shows it at each later one, in an NBD option of our own. The gate puts the newest in the key `last-connection` before it serves it.
A gate of 0.8.0 says that it lacks the option, and the relay then breaks the connection as before.

The first idea was a time stamp alone. But a guest can get its tenure from a primary with a fast clock, which dies before serving it. The next primary then gives a later guest a lower one. So a tenure begins with the epoch.
`tenure.pml` finds that, and also that the put needs a condition, since a deposed primary's may land late.

## Guests that connect again by themselves

At first the relay hung up on a guest whose tenure was over. A tester, which was a model, showed that QEMU with `reconnect-delay` then comes back as a new guest, and repeats its old write over the newer one (`outside/reconnecting-guests-write-lands-late`). It did so on 0.8.0 too.

Failing all further writes would end that. But a live migration's target reads while its source still writes, and the source has always got over that by connecting again.
So the gate says for how long no later guest has written. Writes that are older fail with `EIO`, and leave QEMU nothing to repeat. For younger ones the relay hangs up, as repeating them overwrites nothing newer. A new primary knows only of the time since it began, so across a failover the doubt gives an error.
Writes go on failing until the guest has rested for 100 ms, since one that follows at once may be a retry, or may have waited in the socket.

## A look at the next primary

A new primary took every later guest for one that may have written at the last, so a mere read there failed a held write. We had thought that a cure must prove a tenure new, which a clock that steps back makes hard.
It is enough to know where a tenure came from. The gate doubts only those that it has read in the key, or that a relay has shown. `tenure.pml` checks that, and catches a gate that trusts the key.

A look at the *former* primary still fails the write. The key could also name the last guest that wrote, at the cost of a second put. But a guest's first write would then have to wait while Tidepool is down, or go unrecorded, and then a case that is safe today would lose a write.

## The limit

A guest could start while Tidepool was down, and still must. So the gate waits half a second for the key, and puts it later if need be.
If that primary dies first, the next does not know of the guest. An earlier one that still runs, on a host that `writers` still names, can then repeat its write.
The same holds if the volume's keys were too full for `last-connection` from the start.

A primary of 0.8.0 notes nobody either. We first left that as a limit, but the tester showed that two switchovers in an upgrade are enough (`outside/held-write-lands-after-old-primary`). So notes now end with a byte that 0.8.0 lacks, and a copy that takes over from such a primary ends all tenures.
That costs nothing, as its guests had none. It misses only a primary that is upgraded and stays the primary, and a copy that restarts and has its peer barred.
At first any such beat counted, even a deposed primary's. The tester got `EIO` for a volume's only guest that way (`outside/old-primarys-late-beat-fails-guest`).

## A relay that is paused or restarted

A write that waited in a paused relay's socket looked young, so the relay hung up and QEMU repeated it. A thread now looks at the clock ten times a second. What is read just after a gap counts as sent before it.

After a restart the guest comes back as a new one, and NBD has nothing that tells guests apart.

| option | fault |
| --- | --- |
| Go by the guest's process | For TCP, only root or the same user can find it |
| Give the first guest the old tenure | A new guest with no `reconnect-delay` would be broken at its first write, and a probe would use the tenure up |
| Keep the port shut until an operator frees it | A host that gets its volume back needs a step by hand |
| Note each held write in shared memory | It misses a write that the guest made while the relay was down |
| **Note the tenure in the port's mark, and ask the gate about it** | Chosen. If that guest was replaced, writes fail in each connection's first second, for the 30 s in which QEMU tries again |

A new guest that writes at once, such as `qemu-img convert`, can get that error too. A virtual machine reads first. `outside/write-lands-late-past-its-relay` plays both faults.
What is left is a guest that is itself paused, and two guests at one address across a restart.

## What was wrong at first

- A host whose credential was revoked waited for ever, since a primary says nothing to it. The relay now asks the nodes, and lets the guest go.
- A put that was refused was tried again under the copy's saved epoch. After a switchover that is the current one, so a former primary could put its old tenure over its successor's. The model lets a primary put only in its own epoch, and the code did not. It now stops at a fence.
- The gate sent its last answer after it had counted the request as done, so a goodbye could still cut it off.

## Its cost

`qemu-img bench` ran through both relays in turn, to the same pair of 0.9.0, three times after a warm-up. All shared four cores of a busy machine, so only large differences count.

| load | requests a second, 0.8.0 | held | µs of the relay's CPU for each, 0.8.0 | held |
| --- | --- | --- | --- | --- |
| 4 KiB reads, depth 1 | 848 to 1,467 | 733 to 1,435 | 93 to 292 | 123 to 163 |
| 4 KiB writes, depth 32 | 1,361 to 2,116 | 1,151 to 2,260 | 65 to 72 | 73 to 97 |
| 1 MiB reads, depth 4 | 241 to 294 | 220 to 250 | 1,825 to 2,025 | 2,050 to 2,075 |
| 1 MiB writes, depth 4 | 69 to 86 | 73 to 84 | 1,200 to 1,333 | 1,600 to 1,800 |

Writes cost the relay about a third more CPU, as each is copied and kept. Large reads are about 12% slower, probably because each waits until it is whole.
The relay's peak memory rose from 188 to 273 MiB, and four writes of 32 MiB through a failover took it to 388 MiB. Its heap has no limit of its own, and it reuses no buffer. A process for a whole host needs both.

## One process for a host

One port for all volumes, chosen by the export's name, would let each guest's user open every volume of the host, and would need new marks. So each volume keeps its own address and users, and `connect --serve` only runs many relays.
They share the client, the supervisors' keys and the timers. [Its cost](pulses.md#result) is small beside the JVM's own. Held writes are still limited for each guest, at 32 MiB, and not for the process.
