# A host name with two addresses took a healthy cluster down

**Found by** a model that tested real machines' set-ups.

**How it showed.** Each machine's second card was registered under its name. Within 45 s nodes gave each other up, though all still answered where they had.

**Cause.** Each look-up replaced the address in use with the first of its answer.

**Fix.** Each message goes to all of a name's addresses until the node answers from one. That one stays in use while the name has it, and until it has been silent for 100 ms.

**Fixes that failed.** Taking turns each second was ruled out: one lost packet would have sent a whole second's requests to the wrong card.
Picking an address by chance after 1 s of silence kept the cluster up, but `status` called 4 of 9 nodes silent. A new process spent its first second on one address, and then had too few tries.

**Cost.** None for a name with one address. A node that listens on several may get a message twice. If it answers from an address that its name lacks, it always does.

**Test.** `AddressBookTest.ofTwoAddressesTheOneThatAnswersStaysInUse` and `bothAreTriedAtOnceWhileNeitherHasAnswered`. On real processes with busy cores, three runs of three passed.
