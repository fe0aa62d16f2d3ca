# The gateway: one port, two encodings, and retries that any node can take

## The problem

A storage server that is not written in Java cannot drive Paxos itself, so a node must do it. That loses the one thing
that made retries easy: a single driver that knows all of a request's tries. The second try may go to another node while
the first is still under way. And the node that does this work also votes for thousands of cells, on a machine that it may
share with hundreds of other nodes.

## The server

| option | verdict |
| --- | --- |
| The JDK's HTTP server, and grpc-java beside it | Not built. Two ports, two TLS set-ups, two sets of limits and threads. |
| **Netty's HTTP/1.1 and HTTP/2 codecs on one port** | Chosen. All calls are unary, so gRPC is a 5-byte prefix and a few trailers: under 100 lines of ours. grpc-java and `@grpc/grpc-js` both test it. The price: no compression and no reflection. |

One thread is added. It wakes once a second, and used no clock tick in 10 idle seconds. Resident memory of a fresh, idle
node, one or two processes each, in one run:

| node | MiB |
| --- | --- |
| `--no-api` | 87 to 90 |
| plain, with metrics and the status page | 109 to 120 |
| TLS, with a certificate that it issued itself | 134 |

So a test cluster serves from one node in each zone, and not from all 300.

**A wrong guess: load nothing until somebody calls.** That version took only 94 MiB, before it had metrics. But its first
promote through curl took 380 to 490 ms on three nodes, against 8 to 20 ms for the second, and a node's first caller is
likely to be a failover. The gateway now plays one request of each kind in memory before it opens its port. The first
promote then took 44 to 78 ms, and the first TLS request 173 ms, down from 407. The machine was heavily loaded both times.

**A hole found by reading.** At first all requests shared one bound, and those that were turned away counted against none.
Unfinished requests for the public OpenAPI file could have filled the room that promotes need, and 1,024 connections of 256
refused streams could have filled the heap. Requests without a valid token now have a small bound of their own.

## Written once

JSON is decoded into the protobuf messages, by their descriptors, so checks, rights and outcomes exist once. Protobuf's own
JSON mapping was not used: it prints epochs as strings, wants base64 for every value, and reads a forgotten `value` as an
empty one, which deletes the key. Names travel in the body or the query, since `..` is a valid volume name and clients
tidy it out of a path.

A refusal is a gRPC error, so that code which only checks for errors cannot take it for a grant. A transaction's refusal is
the exception: it may carry 8 KiB of values, and stock clients allow about that much for all trailers together.

## Request keys

A cell tells "never applied" from "applied and forgotten" by a stamp that is fixed across tries
([consensus.md](consensus.md)). Only the caller sees all tries, so the key holds the time of the first. A plain random key
is refused, since a node that stamped it on arrival would apply a late retry twice. The id is a hash of the key, the caller
and the request, so a careless key (`$RANDOM` has 15 bits) cannot fetch another request's receipt.

Stamps from callers' clocks have a cost that the Java client does not pay. A key from the future, once forgotten, makes all
earlier keys unknown; hence the limit of 2 s. Within that limit a busy primary with a fast clock, or just a busy primary and
a slow retry, still leaves its peer's key too old. For a put that is an honest `unknown`. For a promote it would be a
failover that never ends. A promote is fenced by its epoch, and so needs no key to take effect once. Therefore:

- Without a key, each try is a request of its own, stamped by the driver with no clock.
- With a key that the cell can no longer vouch for, the node asks again without it. A grant is passed on. Anything else
  stays `unknown`, since an earlier try may have been granted and overtaken.

The limit alone was not enough: see [clocks.md](clocks.md).

A node's driver never uses the takeover shortcut, whose vote names no request.

## Tokens and certificates

A token is an HMAC under the key ring, so checking one needs no cell and works in any partition. The price is that only a
rotation revokes. A server's token may change a volume only under its own name, and the cell then checks that the name is a
current copy, so the gateway needs no look-up of who owns what. `cas` has no server in it, and so gained an optional one
that a server's token must fill in. Adding that condition silently would have refused requests for a reason that their
senders never wrote.

Certificates issued once at `init` would have to be issued again for each new node or address. An authority derived from
the key ring would change with each rotation, and fail every caller. So it is a file of its own, which storage servers need
not have, and each node issues its certificate as it starts.

**TLS on loopback.** Any local user can take the port of a stopped node, and collect the tokens that callers send in the clear. No rule on the node stops that, as the node is not there: the caller must ask for TLS.
By default it could not. Refusing plain callers would break each program that follows the manual of 0.4.0, and each would still send its token first. So the port now takes both, told apart by the first bytes, and the manual uses `https`.
The status link that `up` prints stays plain. A browser does not know the authority, and its token is a monitor's, for a day.

We reread the other caveats about access, and kept these:

| caveat | why it stays |
| --- | --- |
| Only a key's retirement ends an operator's or monitor's token | By default the first lasts a day, and the second reads no volume |
| A stolen credential that renews itself must be revoked | [Expiry would stop failovers](credential-renewal.md) |
| `PROXIED`, `--metrics-bind` and `--testing` open something | Each is off by default |
| Java ignores the name constraints of a trusted authority | That is the caller's library |

## What a call costs

The figures are [below](#each-interface-timed-before-040). `TCP_NODELAY` is on and each answer is flushed
once, and no median shows Nagle's 40 ms step. The first timing warmed with only 600 calls of each kind, at a load of 35
to 59 on 32 cores: HTTP added 0.7 to 2.1 ms and gRPC 1.1 to 3.7, and both fell from case to case as the run went on. With
40 s of warming, at about the same load, they added 0.2 to 0.8 and 0.4 to 1.3. A call through a gateway wakes at least four
threads where the Java client wakes two, which is the likely cost on a busy machine; it has not been profiled. Serving
HTTP on the node's own loop would save two wake-ups, but would put TLS handshakes in front of votes, and was not tried.

A third run, at a load of 22 to 28, is the one in the manual. Most reads got cheaper and writes did not: over either
interface a write adds about 0.5 ms more than a read. So load is not the whole story. Two suspects, neither checked: clock
stamps make a cell's 64 receipts larger, and the driver shares its loop with one of the voters.

## Each interface timed, before 0.4.0

`interop/time` times each interface against the Java client: seven node processes on loopback, one call at a time on a
warm connection, the interfaces in turns, 500 calls each after 40 s of warming. The callers are the JDK's
`HttpURLConnection` and grpc-java, and their own work is included. Medians in ms, on 32 AMD EPYC cores that other work
kept at a load of about 20:

| call | Java client | HTTP | HTTPS | gRPC | gRPC with TLS |
| --- | --- | --- | --- | --- | --- |
| put, 16 bytes | 1.65 | +0.95 | +1.07 | +1.46 | +1.62 |
| get, 16 bytes | 0.40 | +0.36 | +0.36 | +0.60 | +0.69 |
| put, 8,000 bytes | 2.42 | +1.20 | +1.19 | +1.47 | +1.65 |
| get, 8,000 bytes | 0.41 | +0.46 | +0.43 | +0.68 | +0.65 |

The aim is at most 1 ms more. Under that load reads meet it, and writes other than small ones over plain HTTP miss it.
No idle machine has been timed.
