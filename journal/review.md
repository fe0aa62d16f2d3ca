# Readings of the code and its caveats

## The problem

The consensus core had been model-checked and simulated, and read twice. The rest had been read only by its author:
clean-up, the catalog, creation, the store's verdicts, the gateway's keys and tokens, and recovery. This was a reading
of those for wrong answers, lost data and stuck cells, and of every caveat in the docs, with the rule that a caveat
about a default is a bug. Most findings come from reasoning, and were not seen to happen; each says so if it was.

## Founding could fork the catalog

A shard's first state is not decided by consensus. Founders relied on getting the same seats, which fails if a node is
wiped between their offers. And the list of nodes was a roster setting, where the last writer wins, so two lists could
build two catalogs.

| option | why not |
| --- | --- |
| Random cell ids, and Paxos on which founder's count | The losers' shards would stay for ever, and publish their own moves to the roster |
| Each offer revokes the seat of the one before | A duplicated datagram would revoke a seat too |
| All 7 must confirm the install | The wiped node can still take the second state, after the first is in use |
| The seeds sign the seats themselves | After a crash and a wipe, founding could never be finished |
| **Collect the seats until two rounds agree; the seeds sign the list** | Chosen. None of the others was built |

Two equal rounds show a moment when all seven seats were held and no node had a state. Any rival's live seats are then
among these, so their quorums meet. Two first states can still exist, differing in a dead seat, and a scrub may report
them. They cannot decide differently, and `MendingTest` shows them becoming one. The simulator does not wipe nodes
during founding, as its judge allows one state for a slot.

## Defaults that could lose data or let a stranger in

| found | now |
| --- | --- |
| A node with a public address and its HTTP port on loopback, as behind a proxy, took every caller for an operator | It needs a token, and so does any request with a proxy's headers |
| `--marks` could name a disk, or the data folder. An old copy of both would pass as whole | Refused |
| Any user could make the mark folder in `/dev/shm` first, and forge marks. Data folders were readable by all | Another's mark folder is refused, and both are made with mode 0700 |
| A start on a mistyped `--data` took over the mark, so the real folder was set aside at the next start | Refused while the last folder still holds its data |
| `vouch` covered a copied folder, whose original could run again as current | The node notices a copy by the change time of `store.id` and by its host, and wants `--moved` |
| A late retry of an HTTP `create` could bring back a deleted volume | It takes a request key, whose receipt goes into the first state |

## Other bugs

- **A cell could be slow to follow an attach, again and again.** A test of this had failed once. Over 150 seeds it failed
  in 20. A move that came due while its cell was being scrubbed waited its whole 10 s again, and since a scrub had also
  started that delay, it tended to meet the next one. It now runs when the scrub ends, and all 150 pass.
- **A node could not start on a full disk.** It now starts with a disk fault. The crash test took every start as proof
  of a sync, and failed; it now counts a start only once the fault has cleared.
- **A keyed write that overload turned away was 504.** It is 429 if this try asked for no vote. The driver still calls it
  unknown, since another try of the key may be applied.
- A void seat counted toward the four that secure a swap.

**A wrong guess, twice.** The driver treats epoch 0 as "only reads", so epochs must start at 1. A check in
`VolumeRecord` broke the simulator, which uses -1 for "no record". A check in `CellState` would have broken the sealing
of a cell that left no trace. It is now where first states are installed.

## Read, and found sound

- Rows are dropped in three places. A cell goes only after the catalog has decided never to name it, which also defeats
  a claim still on its way. A pointer goes only with no seat, and a stray seat only with no state, so neither holds a vote.
- Replayed packets: roster entries and claims carry versions, a vouch names its incarnation, and a replayed offer makes
  at most a stray seat.
- Against fsync(2): the folder is synced for each new name, and `fdatasync` covers a grown file's size. Log writes loop
  until they are complete.
- Against the JDK's `DatagramChannel`: an interrupt closes a channel, and nothing interrupts the loop or the sync thread.
- Against Netty's `FlowControlHandler`: it holds pipelined requests while reading is off, which keeps answers in order.

## Design

No file is over 450 lines. A search for repeated runs of six lines found 231 pairs. The 40 longest were option
declarations, constructors and the like, and none was merged. Classes that shared a name with another meaning were
renamed, and are now `RowCounts`, `Stocktake`, `Endpoint`, `CatalogReply`, `DiskVerdict`, `Addressee`, `BoundedWork` and
`CensusAnswers`.

## A third reading, after the first release

The second reading had left six caveats standing, and two things had never been tried. This time each was tried where it
could be, and four of the tries found bugs.

| caveat or gap | what trying it showed | now |
| --- | --- | --- |
| "Run one recovery at a time" | Two at once gave one epoch to two primaries ([recovery](recovery.md#two-recoveries-at-once)) | A run needs a turn from every node |
| Recovery had met only 400 volumes | At 50,000 it spent a timeout on each. A test then showed a moving cell being taken for lost | It skips those reads, and searches twice |
| TLS had run only on loopback | A node at an IPv6 address exited while issuing its certificate | Mended; `kernel-test/machine` |
| An address change had failed a test once | 9% of simulated reads went unanswered ([roster](roster.md#a-client-that-did-not-find-four-moved-nodes)) | None of 5,000 |
| The operator's clock chose a restored epoch | By reasoning: a fast one would also make every keyed write look too old | The median of the nodes' clocks |
| A loopback node was open to every local user | | It needs a token |
| Tokens never expired by default | | All expire |
| An unmounted disk looked wiped | | The node refuses to start |

**Tokens on loopback.** Asking the kernel which user owns the other end would have kept `curl` short, but would have trusted
any proxy or browser of that user. Needing a token everywhere deleted code: the checks of `Host`, `Origin` and proxies' headers
existed only to guard the open port. A link with a token in its fragment keeps the status page one click away.

**Expiry.** A default for servers would stop a failover on a day that nobody chose, so a server's token has no default, and
the command refuses without `--days`. A token that renews itself was not built: a stolen one would do so too.

**The unmounted disk.** Refusing every empty folder would end the promise that a wiped node rejoins unaided. Anything noted
on the missing disk is missing too, and the mark goes at a reboot, which is just when mounts fail. So there are two witnesses:
the mark within a boot, and `/etc/fstab` across one.

**Design.** Of 308 pairs of repeated runs, 13 are the same to the letter; those in the product are option declarations,
interface methods and the like, and one short sampling thread in the replay. What was written twice showed only in reading:

- Writing a private file atomically, for the cluster file and for backups, is now `PrivateFile` alone.
- Asking whether a folder is in memory is `DiskStore.isInMemory`.
- `Operator` held an event loop, the roster, founding and creation. The others are now `Connection`, `Founding` and
  `VolumeMaker`. `Salvage` gave up `RollCall`, and `Reviver` gave up `NewEra`.
- `drain` was in another package than `remove`. All upkeep commands are now together.
- A search for names that nothing uses found one, `RosterChange.removeServer`, which is gone.

## A fourth reading, before 0.2.0

This one covered all of `repair`, `recovery`, `inspect`, `workload` and `harborline`, and what had changed in `driver`,
`health`, `rpc`, the event loop and the drill. It found no wrong answer in them. Each caveat was then asked one question: can
someone who follows the runbook, and tells no lie, lose data?

| caveat | answer | now |
| --- | --- | --- |
| `remove --lost` asked only the nodes that it removed | Yes. A cut-off operator sees just what a right one sees, and removing four running members ends their cell | Up to 15 other nodes try each. Most must answer, and none may reach it |
| `--plan` overwrote its file (not known before) | Yes. Repeating the line from the shell's history undid the corrected primaries, and the next step applied the old ones | It refuses a file that exists |
| A wrong `--take-over` can race a live recovery | Only on a false word. But the refusal named a process and no machine, so the word was hard to check | It names the host |
| Nothing warned before a token expired | No; it stops a failover | `whoami` gives the time left |
| A hand-mounted disk that is missing after a reboot | No. The node's old seats become void, and its files are set aside, not deleted | Left |

**Who tries a lost node.** The nodes' diagnoses were the first idea, as `status` fetches them already. But a node that is cut
off holds every other, and a bad disk counts as down, so neither verdict means "silent". The failure detector's probe asks the very
question, at that moment, and 0.1.0 serves it too. Requiring every other node to answer would have let one sick node block a
removal. Neither alternative was built.

**Expiry.** An alert on the nodes was not built. They see a token only when it is used, and cannot tell a short one that is
renewed daily from a long one that was forgotten.

**Design.** No Java file is over 320 lines. Seven of the pairs of repeated runs added since 0.1.0 are the same to the letter: option
declarations, a signature and the methods of `Network`. A search by name found no unused method or constant. The steps of
[one promote](../docs/architecture.md#one-promote) still match the code. Three things are worth knowing:

- `Glance` reads a row's first bytes by itself, for speed, and so repeats the layout of `Replica`. `GlanceTest` holds them together.
- `Poll` has both the exchange and the rules for asking again, and `Judge.review` does several things in one pass. Neither was
  split: both were still being tuned.
- "Short of CPU" is judged twice, each time by timers that run 50 ms late: `SwapWindow` over a few ticks of repair, and `Starvation`
  over seconds. One gauge with two averages would do.

**As a new user.** From a fresh clone on 2 cores, the demo passed on Java 17 and 25. So did the commands of the command line,
API and integration pages, every runbook, and `packaging/check --quick`. The lines that install the systemd unit were not run.
The only sample of stored data turned out to be 32 commits older than the release, so one was written by 0.1.0 itself, and one by 0.2.0.
No format differs between them. The recovery turn is kept only in memory.

## A reading of changed tests, before 0.6.0

A model that wrote none of the fixes read each change that they made to an existing test, planted bug or check script.

| test | how it had become weaker | now |
| --- | --- | --- |
| `SilencesTest` | A living node could wait for an echo, and was warmed up before one case | Both old checks are back. The first is an expected failure: [the wait](bugs/dead-neighbours-fill-send-buffer.md) is real |
| `KeyedRequestsTest` | It waited 1 s between a deletion and the first try | The case with no wait is back, and passes |
| `AttachGuardTest` | The cut that showed the bug was gone | It is back. That addition is no longer confirmed, which is the fix |
| `AddressBookTest` | It waited for any list with the right address | A later fix made it exact again |

`BarTest` required `unknown` with one silent node, which was [a bug itself](bugs/silent-node-blocks-bar.md). `MissedBarTest` checks what that protected, and one case no longer holds:
with three silent nodes and one old disk, a barred server gets a copy after a confirmed bar. That is an expected failure. We first took the replacement to be as strict.

The others are as strict. `HalfMove` and `CoverageTest` also cut the new relay, which keeps their scenes. `UnclaimedCellsTest` had stopped the wrong server.
`FolderOriginTest` now asks what a start asks. The rewritten planted bug is still caught. Each new expected failure fails for its own reason.

**Methods newly open to credentials.** Their handlers were read. Only the findings with a link have a test.

| method | what a server can do beyond its own volumes |
| --- | --- |
| `bar.relay` | It could [fill a node's memory](bugs/bar-relay-keeps-long-names.md), which is fixed. With 4,096 names it still clears what others relayed, which delays an attach across a cut |
| `key.refusal` | Push others' notes out of a full table. Their retries are then `forgotten` |
| `led.*` | [Hold off a writer](bugs/hoarded-tickets-hold-off-writer.md) with hoarded tickets, which this reading missed. So can a reader. Neither chooses the value |
| `catalog.carry` | Make a node read 8 shards in 2 s |
| `key.mark` | Nothing. In its own it could [use up the marks](bugs/key-marks-run-out.md), and can still put the keys of others in doubt |
| `key.proxy` | Leave [a few refusals](bugs/small-faults.md) among a volume's receipts |
| `claim`, `receipt.dated`, `roster.deny-server` | Read |

**The simulator's [restored disks](bugs/simulator-vouches-for-restored-disk.md)** hide no bug. Without that change, seed 7938 of its commit vouches for a restored disk, which the promises rule out.
The change also counts such a disk against the limit on rollbacks, so fewer others follow. With the old limit and no false vouch, 20,000 seeds of one cell passed.

## Left open

- A single token cannot be revoked.
- A `create` without a key is still accepted. Its late retry makes an empty volume in a higher epoch, and loses nothing.
- A disk that is mounted by hand, is not in `/etc/fstab`, and is missing after a reboot still looks wiped.
- An operator who names every node beyond a cut as lost cannot be told from one who is right.
- A bare `up` also starts removed nodes whose folders are still there. They vote until they hear of their removal.
- After a false `--take-over`, a volume created in the one shard that both runs are making can be forgotten.
- By reasoning: a starved node reads 256 rows in 0.1 to 0.5 s, so one with 400,000 takes minutes to find all its cells in need.
- If most nodes' clocks are wrong together, a second restore of one backup could repeat an epoch.
- A snapshot of a whole disk, restored on the same host across a reboot, is not noticed by `vouch`.
- A storage server's token can send refused writes to any volume, which pushes out that volume's receipts. That can turn
  others' retries into `forgotten`, never into a wrong answer.
