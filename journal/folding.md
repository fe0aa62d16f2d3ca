# Deleted names in bounded space

A tombstone was kept for good, and a shard took 176 KiB. A model that tested 0.6.0 created and deleted 40-byte names in a catalog of one shard. After 2,950 deletions the shard refused
every new name, with no volume in it, and `status` said "All is well". By arithmetic, a fleet of 2,000,000 volumes that replaces 1% a day would stop after 15 months.

## What replaces a tombstone

All but the last were rejected on paper.

| Option | Trouble |
| --- | --- |
| Drop old tombstones | The name's next volume starts in epoch 1, and a server that was off for a year is granted its old epoch |
| Start every volume at the time in microseconds | Safety rests on clocks, and every program that expects epoch 1 breaks at once |
| A filter of deleted names | It fills too. It only puts off the day when every name looks deleted |
| **Fold tombstones into one floor** | In a shard that has folded, new names start above 1 |

The floor has the form of a tombstone, and a look-up gives it for every name that has no entry. So callers of 0.6.0 need no change: to them each such name had a volume that is now deleted.
Only the members must agree on how to fold, so the member that proposes an amendment adds `Folding` from level 5 on. A shard folds only when an amendment would not fit, which keeps epoch 1 for as long as it can be kept.

## The rules

A model that reviewed the plan found the first five. The others came up in the building. Each has a scripted test that failed when the rule was taken out, and `fold.pml` breaks without any of the first six.

| Rule | Without it |
| --- | --- |
| Each fold gives the floor a new id | A slow try of a key skips the horizon, and answers 404 for a key that was applied |
| The floor's version is above all that it folds | A creator takes a claim that won for one that lost |
| Merging unused names keeps the floor's epoch, and takes in copies of the floor | 65 mistyped names bring epoch 1 back, or fill the shard |
| A rebuilt shard goes by the surviving floor | `recover catalog` gives the name to a stale row |
| No horizon that is ahead is folded | One key from a fast clock stops keyed writes in all new volumes of the shard |
| The floor's epoch is one above all that it folds | A creator that missed its volume's whole life makes it again, or says that it failed. This rule reaches 0.6.0's creators, which go by the epoch |
| A tombstone is stored with its date | A Java client's deletion has no time in its horizon, so it would be folded at once |
| To a creation with no key, a folded name is new | After one fold, every `create` over HTTP with no key got 400 |
| A fold spares the names that are being created | Those creations end as unknown |

A rebuild folds too, since its survivors may still hold the tombstones that had made room for later volumes. And the clean-up of a folded cell lists no name, or it would grow the shard back.

## A shard that fills within a day

The plan was to fold only what is a day old. That caps a shard at a few thousand deletions a day, and at a handful if volumes nearly fill it. So age became a preference, and no promise rests on it: the model folds at any age.
If the day-old tombstones do not make room, the oldest quarter of the rest goes, which keeps the floor's horizon as far back as the room allows.

## A late `create` with no key

A shard of bounded size cannot tell every deleted name from a new one, and new names need no key. So at first a `create` that was held up until its name was deleted and folded brought the volume back.
This page said that no design avoids that. It was half wrong: the shard need not know *which* names were deleted while the request waited, only *whether* any were.

| Option | Trouble |
| --- | --- |
| Fold nothing that is younger than the longest timeout | It caps a shard's deletions again, and a request also waits before its timeout starts |
| Give the request a key, and judge it by the floor's horizon | Any 404 raises that horizon, and a Java client's deletion does not |
| Go by the floor's id, which is the second of its fold | Every fold would fail the creations under way, though it nearly always takes only old tombstones |
| **Store the date of the last folded deletion** | About 25 bytes a shard, and one more for each tombstone, which is now dated in milliseconds |

Only the last was built. A gateway dates a request on the thread that reads it. The shard answers with how long ago its last folded deletion was, and the creator compares two durations, so its own wall clock plays no part.
A creation of a new name fails for this only if the shard folds a deletion that is younger than the request.

What is held up before a node reads it remains, and is no wrong answer. Nobody has answered that try, so it is concurrent with the deletion, and its bytes are those of a new request.

## What it costs

Only the member that a creator asked knows that the name is being created. Creators all ask the same one, but a fold that another member proposes can still end a creation as unknown.

A forced deletion or a recovered volume leaves an epoch of 16 digits. Once that is folded, the shard's new volumes have such epochs too.

## On real nodes

Each ran once, on 7 nodes with one shard of 272 KiB.

- 32 callers at once created and deleted 7,000 names over HTTP. They repeated a 503 or 504, and did not count how often.
- With 1,400 long names in the shard, 2,000 others were created and deleted. The command of 0.6.0 then made a folded name anew, in epoch 15, and its old epochs were refused.
  Another folded name was restored from a backup. Then four disks were wiped, and `recover catalog` rebuilt the shard without the deleted volume.
- Six volumes were deleted in epoch 9 or 10, and 5,000 other names after them. An unused name then began in epoch 13, which shows the fold. So did the six when they were made anew, three of them after a kill of all nodes.
  Both old servers sent a check, a promote, a switchover and an attach for each of the epochs 1 to 10, over HTTP to all nodes in turn. They did so after the fold, after the first three creations, and at the end. All 1,440 calls got 404 or 409, and no record changed.

## An independent check

A model that had not built folding read it, added the dates above, and called 8 real nodes over HTTP. Volumes filled their one shard to 98%, so it folded every few deletions.

- A node was cut off with a `create` in hand, while its name was created and deleted elsewhere, and 150 more names after it. Without the dates the volume came back when the cut ended. With them the request got 503, in both of two runs.
- Ten callers then took their names through 118 lives in two runs of 90 s, while single nodes were paused or killed 19 times. In 46 lives the name had been folded.
  In and after each life they replayed old keyed creations, swaps and deletions, and in each they promoted from old epochs. No key was applied twice, or both granted and refused, and no old epoch was granted.
- The dates cost little even there: 1 of 697 tries to create a new name got the 503.

It found no further fault. By reading, a Java program that starts one volume above epoch 2^53 and deletes it passes such epochs on to its whole shard, once that folds.
