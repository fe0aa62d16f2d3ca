# Where the documents of 0.5.0 disagreed

A model that listed every promise of 0.5.0 found 14 places where two documents disagreed. The rule was to keep the stronger
promise and fix the system, unless two promises exclude each other.

| one said | another said | settled |
| --- | --- | --- |
| Only the standing vouch, `restore` and `recover` depend on clocks | Keyed retries do too | Fixed: [no clock decides](bugs/paused-gateway-applies-twice.md) whether a write was applied. Fast clocks still cost availability, which the promises now list. What is left is in [forgotten-refusal-is-granted](bugs/forgotten-refusal-is-granted.md) and [keyed-promote-fast-clock](bugs/keyed-promote-fast-clock.md) |
| The exceptions to "a quorum commits" are these | Three more stood on other pages | The list has all that are left. Two are bugs: [a full member](bugs/full-member-stops-growth.md) and [a reader's credential](bugs/reader-needs-members-to-meet.md). A new agent needs four nodes' clocks, and four is also the least that can commit |
| Any silent rack waits 10 minutes | Only one with 3 nodes on 2 machines | They exclude each other. Two silent nodes, or one machine, must be repaired within 15 s, and a rack that small looks the same. Repair wins, since waiting risks data and a needless repair does not |
| A power cut costs one to three minutes | A run had no recovery in four | The README states only what was seen. It is [a bug](bugs/slow-machine-stalls-renewal.md) |
| A repeated promote is granted | Not after an attach, without a key | They exclude each other. After the attach that epoch is stale, and the brief says that a stale epoch is refused. A grant would tell the server that it may write without its mirror |
| Retrying `create` is always safe | A late one with no key revives a volume | It is [a bug](bugs/late-create-revives-volume.md) |
| A zone that is restored from snapshots gives no wrong answer | It can under the standing vouch | They [exclude each other](bugs/vouch-for-old-disk.md). The standing vouch is off by default, and the changelog now names it |
| All earlier files open | A node stops if the upgrade to 0.4.0 is unfinished | Both hold. The files open, and a cold start raises the level. The node stops only beside a running node of an earlier release, or under a hold, and loses nothing |
| Every gRPC refusal is a failed call | `Transact` returns it as a message | The service's definition wins, as released programs read that message |
| A missing volume is exit 3, and a refusal 1 | `explain`, `bar` and `node` use them otherwise | Each is in its command's help, which released scripts follow. So they stay, and the manual points there |
| A saved locations file needs no seed | Clients need one seed that answers | The first holds, since [the file is saved](bugs/locations-not-saved.md) whenever it differs. The help was corrected |
| After `Unknown`, read first | Repeat an attach, as a read settles nothing | The second is the safe one |
| Once `drain` has returned, nodes can stop | It also returns without progress, or with `--no-wait` | Only the word `drained` was ever meant. Without progress the exit code is not 0 |
| Repair takes 10 or 15 s | It also waits out storms, and detection can take 12 s | Fixed for storms. A node that has just rebooted or answers late is still given longer, since taking it for dead [stalled a zone's renewal](bugs/slow-machine-stalls-renewal.md). The promises list that |
