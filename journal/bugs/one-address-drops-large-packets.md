# An address that drops only large packets stayed in use

**Found by** a model that tested the fixes to retries, readers and addresses.

**How it showed.** On real processes, each node's name had an IPv4 and an IPv6 address, and the path in use began to drop requests of over 1,000 bytes. A put of 2 KB ended as `no_majority`, though the other path was sound. So did each promote that had to finish a dead primary's put of that size. When the path dropped everything, all were granted within 0.3 s. 0.5.0 fails too, as it keeps to the first address.

**Cause.** `AddressChoice` proved an address with an empty echo, and any small reply ended a node's silence. After a silence the address in use won again, and `Party.transmit` copies only requests that fit one datagram to the other.

**Fix.** A request that is large, or a repeat, takes along an echo that fills a datagram both ways. Once that of the address in use is 100 ms overdue, the others are tried, and one that returns its echo takes over.
Small echoes stay, or a dead address would never be left for a narrow one. An address that owes a small echo gets no large one, since packets for the dead stay in the send buffer.

**Cost.** Only for names with several addresses: a hash of each request, and at most one echo of 1,500 bytes to an address in 100 ms.

**Test.** `TwoAddressesTest.andOneThatDropsOnlyLargePackets`, and the last two in `AddressBookTest`.
