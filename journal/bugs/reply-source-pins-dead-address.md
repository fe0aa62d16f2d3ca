# A reply's source pinned a node to an address that was cut

**Found by** a model that tested the transport after the fix of [name-with-two-addresses](name-with-two-addresses.md). No release had it.

**How it showed.** Nodes listened on the wildcard, and their names had two addresses. Requests to one were cut, but replies still left from it. Four reads in five failed, and promotes took seconds or timed out.

**Cause.** The address book took a reply's source for the address that works. The kernel picks the source by its route, whichever address was asked. So each answer to a request at the good address put the bad one back in use.

**Fix.** The source is ignored. `AddressChoice` gives each address a tag, which an echo carries there and back as its exchange id. Nodes of 0.5.0 answer it too.
Echoes go out at first, and after 100 ms of silence, each with a copy of the message that was being sent if that fits a packet. The first to return wins.
The address in use keeps its place if its echo follows within 100 ms, since a quicker path may be one that loses packets.

**Ruled out.** Replying from the address that was asked does nothing for nodes of 0.5.0, or behind NAT.

**Cost.** A name with one address gets no echo. With several, what is sent to a dead one before an echo returns needs a repeat, except for that copy.
An address that has long been dead is tried only every 0.8 s. One that carries echoes stays in use even if it drops large datagrams, as in 0.5.0.

**Test.** `TwoAddressesTest`, five of whose seven cases fail without the fix, and `AddressBookTest`. On real processes each address was cut in turn under load. The slowest promote took 0.26 s, with nodes of 0.5.0 too.
