# Slow host names held up the good ones after a restart

**Found by** a model that tested real machines' set-ups.

**How it showed.** An agent restarted while the far zone's names timed out. It needed 20 s for a promote whose members' names resolved at once. With no name server at all it never got one, and its log named no cause.

**Cause.** All names waited in one queue for 4 threads, and the locations file kept names but no addresses. The agent's calls bypassed the code that logs causes.

**Fix.** A name that a message waits for is looked up at once, on one of up to 64 threads. The file keeps the addresses last found, which are used until a look-up answers. The agent logs causes as the client does.

**Cost.** Release 0.5.0 passes over a locations file that has such addresses, so an agent that goes back starts without it.

**Test.** `AddressBookTest.aNameThatIsWantedPassesSlowOnes` and `whatWasFoundBeforeIsUsedWithNoLookUp`.
