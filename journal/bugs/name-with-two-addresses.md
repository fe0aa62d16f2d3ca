# A host name with two addresses took a healthy cluster down

**Found by** a model that tested real machines' set-ups.

**How it showed.** Each machine's second card was registered under its name. Within 45 s nodes gave each other up, though all still answered where they had.

**Cause.** Each look-up replaced the address in use with the first of its answer.

**Fix.** The address in use stays while the name has it. After 1 s of silence each message goes to one of the addresses by chance, and the source of a reply becomes the one in use. Taking turns each second was ruled out: one lost packet would have sent a whole second's requests to the wrong card.

**Cost.** None for a name with one address.

**Test.** `AddressBookTest.ofTwoAddressesTheOneThatAnswersStaysInUse`.

**Still open.** In a second run all 100 promotes were granted, but `status` called 4 of 9 nodes silent. A new process uses the first address for a second, and then chance has too few tries before the survey ends.
Sending to every address until one has answered should cure that. `AddressBookTest.bothAreTriedAtOnceWhileNeitherHasAnswered` is the expected failure.
