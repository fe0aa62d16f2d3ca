# Request keys, credentials, bars and watches in the simulator

## The problem

Request keys had 44 pages of bugs in 0.6.0, and bars and revocations 24. The simulator could find few of them. Its keys went straight to a driver, its bars were a switch
in one cell's members, and it had no credential and no watch. Names that were deleted and created again took no keyed write.

## Decisions

**A level of its own, `callers`.** It shares the fleet's nodes, faults and audit, and brings its own load. The other options were judged on paper.

| option | verdict |
| --- | --- |
| Add them to `cell` | Fences, bars and revocations need the catalog and the roster, which would have been stubs |
| Add them to `fleet` | A bar's hand-overs are writes that no client's history has, and a retried refusal has two records, so the history verifier would have needed exceptions. Every saved seed would have been dealt anew |
| **A new level** | Chosen. The price is that this load has no search for a linearization |

**Judges go by decisions, not answers.** A key that is refused and then applied fails the run, even if no try hears of the grant.
`Tenures` follows the catalog's decisions, so a key or a watch is judged across all the cells that have had its name.

**A command's author is whoever first asks for votes on it.** Anyone may finish another's value, so the driver that gets it decided proves nothing.
A takeover has no author, so it needs some claim under a good credential. A key that was retried is exempt from the check for revocation, since two parties can then propose the same command.

**An outsider is the production driver, not told of its credential.** So its own guards are off, and only members can stop it. It also sends accepts, decisions and states with no first phase.

**Faults alter at most one disk in a run**, since a bar that three nodes missed is promised against no more. Up to three nodes still die for good.

## What it took to catch the planted bugs

Fourteen of 17 fell within 18 seeds of the first version. The other three need a member that missed a bar or a revocation. The entries are first failing seeds, so each is one sample.
A dash is a miss within the number of seeds in brackets.

| faults | a bar closes no slot | no deferral after a missed bar | a takeover after a missed revocation |
| --- | --- | --- | --- |
| Up to three nodes hear only servers during the command (500) | - | - | - |
| They are members of one volume, alone get the votes just before the command, and three others go silent after it. Secondaries read before they promote (800) | 184 | - | - |
| Repair also stalls meanwhile, and the run waits for the command (400) | not run | 63 | 392 |

A command waits 5 s or more for silent nodes. That is long enough for repair to take their seats, or for a short storm to end. `Eclipse` is the last row.
The takeover is still the rarest planted bug of this level, at seed 1,743 on the final load. A scripted promote right after each revocation needed 1,064, which is no clear gain, so it was dropped.

## False alarms

- A keyed `create` ended as `not_applied` because the catalog was silent, and another try of it was granted. The API says that this settles no other try. The judge now requires only that not every try failed.
- 2 of 800 seeds gave one key two receipts. Both were refusals of a promote, which may run again. After a veto it is proposed as a bare refusal, so the judge had not known it for a promote.

## Long runs

No seed has shown a wrong answer or a lost write in the product. A seed takes about 0.2 s of CPU time on a shared machine.

| run | result |
| --- | --- |
| 3,500 seeds at `fd73d9a3` | clean |
| 2,000 seeds with jumping clocks, both spellings of a key and the clients' guard against rollbacks | clean |
| 1,200 such seeds with refill, at `369fae91` | clean: 964 bars succeeded, and granted keys were retried 5,172 times after a swap, 2,395 after a deletion and 4,103 after a re-creation |

## Not covered

Tokens, expiry, renewal, `remove-server`, full shards, callers of 0.6.0, and a server that breaks the protocol in its own volumes.
The steps of `credential revoke` are in the command line's module, so `Operators` restates them.

## More alarms that were the judges'

**A watch showed a record that the judge called undecided.** Four members had told the watcher of their synced votes in one ballot, so it was decided. But two of them had not replied to the proposer, and the judge counted only replies.
It now counts those notices too, so any other value for the slot fails the run. It first took each for a proven vote, which would have passed a watch that went by four suspect seats. It now looks at the seat.

**A seat was still suspect after a blackout.** Its node had rebooted three times, which leaves the oldest grant suspect for good. The seat had rejoined and counted in full, but the judge read only the grant.

**A vetoed attach's refusal was stored twice.** It had no key, and its first receipt was dropped before its caller saw it. The epoch was still open, so the driver rightly proposed it again.
The judge now lets a bare refusal recur if it has no key and both end alike. `ExcusesTest` plants a history just beyond this excuse, and one beyond that of the notices. My first guess, a keyed promote that the judge had not been told of, was wrong.

## Details as of 0.7.0

| judge | what must hold |
| --- | --- |
| Request keys | A key takes effect at most once in all the volumes of its name, and is never both granted and refused. A retry gets the first grant, or a refusal with a current record |
| Credentials | Only a server with a copy gets a command decided. Once its revocation has succeeded, nothing that it begins is decided or answered |
| Bars | From a bar's success until an unbar begins, no volume names the server |
| Watches | A watch shows only decided records of one volume, never goes back, and ends on the latest record or the deletion |
