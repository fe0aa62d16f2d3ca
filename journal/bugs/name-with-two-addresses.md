# A host name with two addresses took a healthy cluster down

**Found by** a model that tested real machines' set-ups.

**How it showed.** Each machine's second card was registered under its name. Within 45 s nodes gave each other up, though all still answered where they had.

**Cause.** Each look-up replaced the address in use with the first of its answer.

**Fix.** The address in use stays while the name has it. After 1 s of silence each message goes to one of the addresses by chance, and the source of a reply becomes the one in use. Taking turns each second was ruled out: one lost packet would have sent a whole second's requests to the wrong card.

**Cost.** None for a name with one address.

**Test.** `AddressBookTest.ofTwoAddressesTheOneThatAnswersStaysInUse`.
