# Hosts reach a driver only through a gate in the agent

In 0.7.0 each host got the driver's own port and key. After that nothing stood between them, so nothing could refuse a reader's write, end a revoked connection, or hold back an old one. A lease ended only if the driver acted in time.

Now the agent opens a port for each credential, ends the TLS there, and reads each request's header. It passes a request on only under a lease, and a write only from the newest connection of a writer. `testing/model/gate.pml` checks those two rules, and catches nine planted faults.

## Options

| option | why not |
| --- | --- |
| Fence the driver and change its key for each new guest and each revocation | A fence restarts a copying that is under way, and breaks every other host. A reader could force that at will. It gives no read-only access |
| A second, read-only export in the driver | QEMU's NBD server shows every export to every key. Each driver would need a second server, and new orders |
| End a lease by a kernel timer that kills the daemon | Killing would break up a pair whenever its link is cut while Tidepool is down. Each driver would have to get suspends and stalled disks right by itself |
| Ask the mirror before each read | It needs no clock, so it would also cover a paused virtual machine. It was measured earlier at 2.2 ms a read, and was [added to the gate later](bugs/paused-machine-reads-stale.md) |
| **A gate in the agent** | Chosen. It works with the drivers of 0.7.0, and takes a duty away from them. It costs a further hop |

## What it costs

`qemu-img bench` ran through `connect` against a pair, with all processes on 5 cores of a busy 32-core machine. Each figure is from one run.

| load | 0.7.0 | gate, quick compiler only | gate, as shipped |
| --- | ---: | ---: | ---: |
| Reads of 1 MiB, 8 at once | 723 MiB/s | 12 MiB/s | 463 MiB/s |
| Writes of 1 MiB, 8 at once | 134 MiB/s | 13 MiB/s | 143 MiB/s |
| One read of 4 KiB | 85 µs | 790 µs | 150 µs |
| One write of 4 KiB | 0.76 ms | 1.75 ms | 1.15 ms |

The gate first landed with the agent's usual flags, which turn the optimizing compiler off. Only that compiler uses the processor's AES, and no test noticed. An agent with `--driver` now has it for the ciphers, and a heap of up to 512 MiB for its connections.

A host's wait in `conform` is as before: 2.1 s for a dead primary, and 0.5 s for a switchover. The writers are read while the driver starts. A paused agent now stops its hosts at once, even on an only copy.

## Who may write

The volume's key `writers` names readers' credentials. A list of volumes inside the credential would not fit its 16 bytes of claims, and would need a new credential for each new volume.
An absent key means that nobody writes. The opposite default would have spared an upgrade step, and left every existing volume open.

## Expiry needs a level

A host proves itself with a secret that nodes derive from the two names and their revocations. A host could keep that secret past its expiry, and an agent cannot check a credential itself.
So the host's name in it now includes the expiry. That helps only once nodes refuse the name without one, which shuts out a `connect` of 0.7.0. The level rises only when old callers are gone, so level 6 is that switch.
A new `connect` needs no word of the level: it adds its expiry when a node answers that it has no secret.

## A guest that outlives its volume

| option | why not |
| --- | --- |
| The first epoch in the export's name | Every guest's command line would change, and one with the plain name would stay unsafe |
| `connect` keeps its port after a deletion | A `connect` that was killed or cut off keeps nothing |
| **A mark in `/dev/shm`** | Chosen. It lasts exactly as long as a guest can: until the host boots |

## Beside 0.7.0

On nodes of 0.7.0, a pair was upgraded one agent at a time under a running guest, and each server was the primary in each mix. An old `connect` worked with a new agent, a new `connect` with an old agent, and a new agent with the old driver.
The nodes were then upgraded too. When the level rose to 6, the guest connected again, and no write waited over 0.3 s.
The new QEMU driver refuses a lease from an old agent, since it no longer keeps one.
