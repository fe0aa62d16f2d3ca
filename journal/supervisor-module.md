# The supervisor as a module

The supervisor imported 43 types from 16 packages, and reached into the client through a class that was planted in its package. So each change of the client's inside could break it, and no other storage server could do what it does.

It is now a module that depends only on `client`. `BoundsTest` lists the types that it may name. What it lacked became `client.storage()`.

- **The calls give conclusions, not nodes' answers.** Pair keys and a server's standing need several nodes to agree, and a deletion is proven only by some catalog entries. A caller could get those rules wrong, so they moved into the client.
- **Two more calls than planned.** It writes guarded keys at a failover's priority, and follows its server without lists.
- **They bypass the client's queue of requests.** In an outage that queue is full of reads, and a key's look-up must not wait behind them.

Code that spoke to supervisors of 0.7.0 went. A folder's flag `beside_old` is still read as a doubt, and the next record clears it, since every agent now puts the key `last-served`. The model keeps its searches with such agents, as they show why the doubt is needed.
