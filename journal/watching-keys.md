# Listing and watching keys

A control plane could read a key only by its name, and had to poll for a change.

## A list is a read

A volume's keys are at most 8 KiB, and a leader already sends the whole state to a caller that asks for it. So a list needs no message, action or page of its own, and is as consistent as any read. The caller applies the prefix.

## A watch

| option | verdict |
| --- | --- |
| Poll | A read for each period and volume, even when nothing changes |
| Notices carry the changed keys, and the watcher counts votes as it does for records | It saves a round trip. But seven members would each send up to 8 KiB, and a lost notice would need a rule for gaps |
| Members compare a digest of the keys | A member that is behind has another digest too, so it still needs the slot |
| **Members tell of every later slot, and the watcher reads** | Chosen. Keys come only from reads, so they are decided and in order with no new rule |

The price is a few reads for each write to a watched volume, whichever key it changes. Members gather notices for 30 ms, and a watcher has one read of a volume under way, which bounds that.
A member tells of its vote, and again when it learns the decision. Either alone would be late: the first votes come before the slot is decided, and an anchor tells its decisions lazily.

Over HTTP and gRPC, a watch names a digest of the keys that its caller has. A slot would wake it for other keys, and starts anew when a name is used again. A change that is undone between two calls goes unseen.

[The times](many-in-one-call.md#through-leaders) are with those of the bursts.
