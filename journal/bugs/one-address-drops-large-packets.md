# An address that drops only large packets stays in use

**Found by** a model that tested the fixes to retries, readers and addresses.

**How it showed.** On real processes, each node's name had an IPv4 and an IPv6 address, and the path in use began to drop requests of over 1,000 bytes. A put of 2 KB ended as `no_majority`, though the other path was sound. So did each promote that had to finish a dead primary's put of that size. When the path dropped everything, all were granted within 0.3 s. 0.5.0 fails too, as it keeps to the first address.

**Cause.** `AddressChoice` proves an address with an empty echo, and any small reply ends a node's silence. After a silence the address in use wins again, and `Party.transmit` copies only requests that fit one datagram to the other.

**No fix was tried.** A trial's echo could fill a datagram, and a repeated large request could start trials even while small ones are answered.

**Test.** `TwoAddressesTest.andOneThatDropsOnlyLargePackets` is an expected failure. In the test before it the address drops everything, and the large request is answered.
