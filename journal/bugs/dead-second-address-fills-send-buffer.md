# A living node's dead second address filled the send buffer

**Found by** a model that tested the transport after the fix of [name-with-two-addresses](name-with-two-addresses.md). No release had it.

**How it showed.** Nodes' replies left from an address that their names lacked, and each name's second card was down. With a stock `wmem_max`, over half of an agent's promotes took more than 1 s.

**Cause.** Each message went to all of a name's addresses until a reply came from one of them, which never happened. Linux held the copies for the dead card at the socket's expense. `Silences` did not limit them, as the node answered.

**Fix.** That of [reply-source-pins-dead-address](reply-source-pins-dead-address.md). Messages go to one address. The others get only an echo and one small copy, while the choice is in doubt. The gap doubles with each echo that is lost, up to 0.8 s.

**Cost.** By arithmetic, a stock buffer can still be filled by the echoes to some fifty to a hundred dead addresses, while all their nodes are silent.

**Test.** `TwoAddressesTest`, and `AddressBookTest.aDeadAddressGetsFewEchoesThoughItsNodeOftenPauses`. On real processes the slowest promote took 19 ms, and the kernel refused no send.
