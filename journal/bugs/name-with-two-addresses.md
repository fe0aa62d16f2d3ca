# A host name with two addresses took a healthy cluster down

**Found by** a model that tested real machines' set-ups.

**How it showed.** Each machine's second card was registered under its name. Within 45 s nodes gave each other up, though all still answered where they had.

**Cause.** Each look-up replaced the address in use with the first of its answer.

**Fix.** An address stays in use while the name has it and its node answers. Echoes to each address find another: see [reply-source-pins-dead-address](reply-source-pins-dead-address.md).

**Fixes that failed.** Taking turns each second was ruled out: one lost packet would have sent a whole second's requests to the wrong card.
Picking an address by chance after 1 s of silence kept the cluster up, but `status` called 4 of 9 nodes silent. A new process spent its first second on one address, and then had too few tries.
Sending to all addresses until a reply came from one of them caused that bug, and [dead-second-address-fills-send-buffer](dead-second-address-fills-send-buffer.md).

**Cost.** None for a name with one address. A node that listens on several may get a message twice.

**Test.** `AddressBookTest.ofTwoAddressesTheOneThatAnswersStaysInUse` and `bothAreTriedAtOnceWhileNeitherHasAnswered`. It was also run on real processes with busy cores.
