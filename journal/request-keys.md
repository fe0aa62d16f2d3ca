# Request keys keep nothing beside the state

## The problem

0.6.0 promised that a retry gets the first answer, record included. Request keys and retries had 44 pages of bugs, and these wrong answers were left:

- A promote that was refused as `barred` could be granted to a late try, if four members lacked its mark.
- A barred server's repeat of a granted promote was refused, and then granted after an unbar. A model found this with random retries.
- A retry could show a later record, or get 409 after 404, if clocks were wrong and members had lost a note.

Each fix had put one more thing beside the cell's state: marks on disk, notes in memory, and writes that a member ran for a server with no copy.
No ballot covered them, so each could be lost, and each loss was the next bug.

## A promise had to go

These three cannot all hold:

1. A stale epoch is refused, with the current record.
2. A retry gets the first answer, record included.
3. Memory is bounded, and a server with no copy takes no slot in the cell.

By the third, members must forget some refusal. Only a clock can then tell its retry from a first try, and the first two promises ask for different records.

**We gave up the second, for refusals.** A write takes effect at most once, and no key is both granted and refused. A retried grant gets its first answer.
A retried refusal is refused again, with the current record. That is also the more useful answer, since a storage server acts on the record in a refusal.

| option | verdict |
| --- | --- |
| Keep marks and notes, and hand them over more reliably | Four rounds of fixes had tried. It cannot be complete, by the argument above |
| Callers name a version from the cell | A read before each first write. It deletes nothing unless every HTTP program changes |
| A session for each caller in the cell | A new form of state, which clients of 0.6.0 compute themselves. A server with no copy could fill it |
| **Give only the refusals that bind by themselves** | Chosen |

The first three were judged on paper.

## The rules

`KeyRules` and `KeyedWrite` have them, and `testing/model/epochkey.pml` checks them with any stamps.

1. A refusal is given only if a receipt binds it, or if no try can ever be granted.
2. Receipts are dropped in order, and their epochs only rise. So if the oldest is of an earlier epoch than some epoch, none of that epoch is missing: they *reach* it. A member's memory has a reach too.
3. A keyed promote never goes by its stamp. It runs while its epoch is the current or the last one, or if receipts reach the epoch of its grant. So it takes any text as its key.
4. A keyed attach or switchover runs if its stamp is above the horizon, or if receipts reach its epoch. It no longer needs a key.
5. Since those two pass a horizon, nothing binds a refusal for an epoch that is still to come, a barred server's promote, or their 404. Each is `unknown`.
   The first two leave no receipt, so the same key is granted later.
6. A write with no epoch by a server with no copy is `unknown` too. Only a proxy write could leave its receipt.

## What went wrong on the way

- **A repeat could be granted and refused.** The prototype let a promote run in the epoch after its own, and took that as proof that no try had been granted.
  But its grant may have been dropped, and an attach can come first in the same slot or win that slot. Such a repeat now proves nothing, and never follows a change of the record in a slot.
  The model has this as `REPEAT_FOLLOWS_ANY_CHANGE`.
- **Answering that repeat by a read** looked simpler. It leaves no receipt, so a member with a long memory would later rule the key out.
- **A 404 could be followed by a grant**, since a fence is only a horizon. A model that reviewed the design found this (`FENCE_BINDS_EVERY_KEY`).
- **A deposed primary was not refused on a busy volume.** With only the 64 receipts of the state, its keyed promote was `forgotten` as soon as the survivor had attached and written 64 times. So members report the reach of their memory.
- **A receipt's record is old, and the state that holds it may be too.** The driver says whether that state was current. If not, the gateway reads once more.
- **The first values beside the current record** are a state that never was. That was the first version's answer to a refused transaction whose conditions had come to hold in a later epoch. It is now `unknown`.
- **An early try was first called `forgotten` inside the driver.** That asked the members, who ruled the key out, and it ran again until its time was over.

## A key that visits two releases

Ids, receipts and horizons are unchanged, so a write takes effect at most once whichever releases its tries reach. That needed care twice.

- Lowering the case of a UUID would have given a key in capitals another id than 0.6.0 gave it, and a retry across the upgrade would have been applied twice.
  So a key in capitals keeps its id, and every try looks for the receipts of both spellings. Only a key that mixes the cases is stored under an id that 0.6.0 does not look for.
- The prototype stored every promote under the lowest stamp. A gateway of 0.6.0 trusts the key's stamp, and would have refused a granted key 64 writes later, with right clocks. A promote keeps its key's stamp unless that is ahead.

Members no longer serve marks and notes, so gateways of 0.6.0 treat them as members of 0.5.0. A receipt of 0.6.0 for a refusal that could be overturned is answered as `unknown`.
A promote, attach or switchover that has a try at a gateway of 0.6.0 can still be both granted and refused:

- if 0.6.0 refused it as early or as a barred promote, and 64 writes followed; or gave it a 404, and the volume was then created;
- if it is a promote whose key was over 2 s ahead or under the horizon, and an attach has followed its grant.

Closing those would keep the marks. Each answer is true of the record that it shows, so neither gives an epoch two primaries.

## Reusing a deleted name

A `create` with no key used a deleted name only while its connection was open and the node had not stood still. A try that a proxy delivers late passes both tests.
Over HTTP and gRPC it now needs a key, whose stamp the tombstone's horizon judges. A Java client runs its own creation, so it knows whether its caller has given up.

## What it costs

- A keyed promote that is two or more epochs old is `forgotten`, with the record, once no member remembers that epoch. With no key it is refused.
- After most clocks were fast, a keyed attach can be `forgotten` until the epoch changes. With no key it is granted.
- Rows of marks that 0.6.0 stored stay on disk, unread. A cell has at most 2.5 KB of them, and most have none.

## An independent check

A model that wrote none of this read the change and its tests. It then called seven real nodes, three of this release and four of 0.6.0, over HTTP and gRPC and through agents of both releases.
Promotes were granted with keys that were empty in quotes, not ASCII, 6,000 bytes long, sent in two headers, or dated centuries ahead. Keyed writes to a missing volume were `unknown`, and took effect once it existed.

| what it found | now |
| --- | --- |
| A `create` that named a barred server got 400, and after the unbar the same UUID in capitals was granted. The catalog recorded the refusal under one spelling's id | A creation looks up every spelling |
| The soak's judge passed a retry that showed its first values beside a newer record, or none. It also excused a withheld refusal of a promote with no key | It catches all three, as planted faults show |
| One test had dropped two epochs from its range, and one still asked that a `create` with no key reuse a name | The first asserts their new answers, and the second is deleted |
| [Folding](folding.md) makes a deleted name look new, so a late `create` with no key is granted again | It [fails](folding.md#a-late-create-with-no-key) if a node took it before the deletion |

It also undid five fixes: spellings, any key on a promote, the barred promote, the current record and the missing volume. A test failed for each.

## A first try that looked like a retry

The soak found one wrong answer in 28,792 calls. A secondary's swap was refused, the secondary was promoted before the answer went out, and the refusal showed the new record, which allows the swap.
Showing the current record is right for a retry, but a first try's refusal and record must be of one moment. A gateway cannot tell the two apart, but it knows whether its own try asked for votes.
If it did, and the current state would allow the write, the refusal now keeps its own record. `KeyedRequestsTest.aFirstTryIsNotRefusedWithARecordThatAllowsIt` fails without that.
The price is that a retry which overlaps its first try can get the first record.
