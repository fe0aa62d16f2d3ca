# An agent ran out of memory once its volumes had been through many epochs

**Found by** a model that tested the documented limits.

**How it showed.** A server had 8,000 volumes, each after 64 switchovers. Its agent died before it had read 6,000, and again at each start.

**Cause.** A client bounds the states that it keeps, but counted a receipt as 16 bytes. One of an earlier epoch has a result, a record and two names of its own. Such states took 16 KiB, and were counted as too small to track.

**Fix.** `Result.heapBytes` is now the one estimate of a result's size, and counts its objects and names. Clients, nodes' route caches and nodes' dropped receipts all use it. A node's cache had gone by a fixed size for each route, and now has the same bound on states as a client.

Keeping idle receipts encoded would keep more states. It was not built, since a promote needs only the record, which always stays.

**Cost.** More idle states are dropped, and fetched again at the next request. A node remembers somewhat fewer dropped receipts with long names.

**Tests.** `KeptStatesTest.theRecordsOfOldEpochsCount`, and the script `limits/agent-oom-old-epochs`. The older case of that class now expects two kept states where it had three, as the same states count for more.
