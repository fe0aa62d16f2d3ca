# The attach after a failover could name an unknown server

**Found by** a model that tested access and credentials.

**How it showed.** A client promoted, another party took a slot, and the client's attach of a made-up name was granted.

**Cause.** That attach skipped the look-up, since members checked its secondary in the [kept ballot](../fewer-rounds.md#attach-in-one-round). If the slot was taken, it went on in an ordinary ballot, where nobody checked.

**Fix.** The proposer no longer keeps a ballot, and each attach is looked up. Members still know that ballot, for older clients. A client that is resumed from a memory snapshot now holds no ballot between requests.

**Cost.** The attach after a failover takes three round trips in place of one: the look-up and two phases. It takes two at a node that knows the server. It still takes one sync. A client no longer remembers for 5 s that it found a server.

**Test.** `AttachGuardTest.theAttachAfterAFailoverIsRefusedAMistypedServerThoughAnotherPartyTookASlot`.
