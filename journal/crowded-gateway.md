# A crowded gateway: who gives way

## The problem

With 1,024 idle connections open, 1 of 50 new callers had its promote answered. A full server closed the oldest connection that had
shown no token, and that was the caller who had arrived just before. Apart from that, Netty's guard against HTTP/2 "rapid reset"
closed a connection after 200 cancelled calls in 30 s, with every promote on it.

The first is one case of a kind: each limit went to whoever came first, and holding it cost nothing. `experiments/gateway/crowd`
tries the kind on seven node processes. After each crowd has gathered at one node's TLS port, 50 new connections send a promote
together, and one more asks `/healthz`. One run each, on a machine at a load of 48 on 32 cores:

| crowd | 0.3.0: promotes; probe | now |
| --- | --- | --- |
| 1,024 idle connections | 1; answered | 50; answered |
| 3,000 silent connections | 50; answered | 50; answered |
| 1,500 unfinished TLS handshakes | 50; answered | 50; answered |
| 5,120 half-sent requests of one token | 0; closed | 50; answered |
| 5,120 unread answers of one token | 0; closed | 50; answered |
| 512 half-sent requests without a token | 50; closed | 50; answered |
| 1,000 cancelled calls beside one promote | no answer | granted |

Three more were found by reading, and have unit tests. An operator's token could fill the quota for promotes. A channel had 256
streams, which is just the quota for reads, so a promote could wait in its own client behind them. Unread answers were bounded by
number and not by size.

## Options

| option | verdict |
| --- | --- |
| More connections, or an idle timeout | Not built. The first only moves the edge, and the second closes the warm connections that callers are told to keep. |
| Evict the least recently used, token or not | Not built. Silent connections would then flush out every storage server's. |
| A fixed cap for each token | Not built. A few tokens still fill the limit, and a proxy with one token could never use it all. |
| **One eviction rule for every limit (`Pool`), with connections that have shown a token counted apart** | Chosen. It refuses nobody until a limit is full. The price is a scan of the pool for each eviction, and twice the descriptors. |

**A wrong guess: never evict work under way while anything else is there.** That first version passed every test, and had the original
fault one step later. Among 1,023 busy connections, the only one that is not busy is the newcomer whose body is still on its way.
So a connection with a token now evicts only an idle one, or one of another caller who holds over a quarter. Otherwise it is served where it is.

The guard against rapid reset is off. It exists because a reset frees a stream while its work goes on, but here `Quota` counts the
work until it ends, so a reset buys no more than a plain request does.

## What is left

Handshakes now have [a thread of their own](bugs/handshakes-share-a-thread.md), so a flood of them slows only new connections. A
node's votes are on another thread, and callers should know several nodes.
