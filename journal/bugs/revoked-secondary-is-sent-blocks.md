# A revoked secondary was sent blocks for 52 s

**Found by** a tester of the gate, which was a model, with `testing/faults/pairs/revoked-secondary-is-sent-blocks.sh`.

**How it showed.** It got writes that were made 52 s after its revocation, where a host's connections end within 25 s.

**Cause.** Servers looked up each other's keys once a minute, and hosts' keys every 20 s.

**Fix.** There is now one period of 20 s.

**Test.** The script.

**Cost.** Three times as many look-ups, of one round trip for each peer.
