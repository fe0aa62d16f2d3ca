# One gossiped entry could halt every node

**Found by** a model that read the journal, and then tested the guess.

**How it showed.** A test put odd but readable entries into one node's roster. Three kinds halted nodes:

- a shard with a negative number, which a listener used as an index;
- an entry with the highest version, from which its node counted on to one that no copy can read;
- a protocol level that no node has, for which each node stopped itself.

No command writes these, so each takes a bug or a party with the cluster file.

**Cause.** Gossip takes an entry to every node and every disk, and an exception in any listener ended the loop.

**Fix.** A listener's exception is now [contained](../poison.md): it is logged and counted, and the other listeners still hear the entry. An entry under the wrong key, or with a shard's number out of range, is refused on arrival. A version beyond the highest is not merged. A level above this program's counts only if some node says that it has it.

**What is left.** Code that reads an entry later, from a timer, still halts its node if it throws. The test's 238 odd settings found no such case.

**Cost.** None.

**Test.** `OddEntriesTest`.
