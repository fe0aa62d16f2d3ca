# A check of the safe defaults

A model that wrote none of [the trash](safe-blocks.md), [held connections](held-connections.md) or [the store's defaults](safe-defaults.md) read their code, and followed the manual on real processes.
It used QEMU's NBD client and libnbd, and no virtual machine. Each trial ran once, on four cores of a busy machine.

## What broke

| trigger | effect | script in `testing/faults/outside` |
| --- | --- | --- |
| A guest with `reconnect-delay`, as the manual has it, is cut off amid a write. A later guest writes that block | The first came back as a new guest, and overwrote the newer write. Its author's test had used only guests that never reconnect | `reconnecting-guests-write-lands-late` |
| The later guest is served by a primary of 0.8.0, and the volume then returns to a new agent | `connect` repeated the old write over the newer one | `held-write-lands-after-old-primary` |
| With the cure for that, a deposed primary of 0.8.0 sends a late beat, and is later restarted | The only guest got `EIO` for as long as it kept writing. A remembered flag stood for "an old primary has served" | `old-primarys-late-beat-fails-guest` |

All three were guessed from the code, and showed at the first try. The random faults below found nothing, since they have one guest for each volume.

## What held

| trial | result |
| --- | --- |
| `pairs/stress.sh`, changed to guests that never reconnect. 22 faults: power cuts, crashes, pauses, cuts, resets of TCP, runs of switchovers, hand-overs, and a paused or cut-off `connect` | No wrong byte and no error in 210,000 requests |
| The same with `reconnect-delay`, and agents and relays that go back and forth between 0.8.0 and this release. 16 faults, before the second cure | None in 152,000 |
| A cut-off guest has more writes under way than `connect` takes: 4 of 32 MiB, or 64 of 1 MiB (`queued-write-lands-late`) | After the first cure, all fail and none lands |
| Blocks are taken back after a `restore`, and under another name while theirs is in use again. An agent starts before `trust-copy` | The right blocks each time. The name's next volume read zeros |
| `size` by `cas`, `put` and an agent's socket, and `attach` with either kind of credential | Refused. So is a put of the same size |
| 32 guests of one `connect` each read 32 MiB, and take the answer late | All are answered, but `connect` holds each answer whole, and grew to 2.2 GB |
| `evacuate` sends three copies to a disk that its trash fills. Then a deletion and a restart meet that disk full | The trash gave way, and each volume kept two copies |
| A named and an unnamed user come to `connect` over IPv4, IPv6 and a Unix socket | Only the named one gets in |
| Backups under a retired key or a revoked credential, through a pipe, of an erased cluster, and cut or altered | Each opened, or was refused. A copy of the cluster file from before a rotation opens no later backup, as the manual warns |

Not tried: late or repeated datagrams, the end of renewals, and Java as a caller of HTTP.

## The tests that changed

The model read what the commits since 0.8.0, up to c014c461, took out of or changed in tests. Nearly all that went was for callers, agents or levels before 0.8.0. These had become weaker, and were reported:

| test | what it lost |
| --- | --- |
| `RogueCallerTest`, `ForgedProofTest` and `access/FerryTest` | They ran only at level 6, though credentials also propose at level 7 while leaders are off. All 33 cases passed there |
| `MissedRevocationTest` | One case got a cut between the nodes, which it does not need while leaders are off |
| `WatchTest` | The expected failure for [a name that 0.7.0 used again](bugs/api-watch-misses-deletion.md) went, with its known issue. Such volumes can still be stored, so both are back |

The model also took the end of renewals for untested, and was wrong: `RenewalLimitTest` has it.

With leaders on, several limits of time in cuts are expected failures, and `HedgeTest` allows a promote 300 ms in place of 80. Those need a second look before leaders become the default.
