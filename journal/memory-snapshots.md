# A process that is resumed from a snapshot of its memory

## The problem

Request ids, ballots and exchange ids came from a generator that was seeded once. A client resumed from a snapshot drew the same id
again, found the receipt of another write, and answered `ok` for a `put` that was never applied. Three more things are copied with the memory:

- **The nonce counter.** Two copies seal different bytes under one AES-GCM nonce.
- **The session.** Nodes have heard its later packets, so they drop the copy's as replays until its counter has caught up.
- **A ballot that is in use.** Each copy gives it a value of its own, and both believe that theirs was chosen. `ResumedDriverTest` shows
  one slot decided twice if the check below is taken out.

## Options for what must be unique

| option | verdict |
| --- | --- |
| Reseed when a resume is noticed | Not built. Java cannot notice one reliably. The boot id stays the same, the wall clock jumps only once something sets it, and the kernel's own notices of a new VM generation need native code or privileges. |
| `SecureRandom`, or reading the kernel in blocks | Not built. Either keeps bytes in the process, which are copied too. |
| Read `/dev/urandom` for every draw | Built first. 6.9 `read` calls for each promote on the client's loop, counting its wake-ups. |
| **The same, but pauses and choices come from a local generator** | Chosen: 4.9 calls. A draw takes 0.84 to 0.90 µs of CPU and allocates nothing, so at most 4.5 µs a promote. |

The calls were counted in `/proc` over 1,000 promotes, one at a time, on a machine at a load of about 60 on 32 cores.

A nonce's first 4 bytes are drawn for each burst and not for each packet, which would be 7 draws a round. The draw comes after the
payloads are fixed, so copies that part in the middle of a burst send identical packets. Copies that part earlier collide once in 2³²
packets, and only while they share a session.

## Being heard again

Taking a new session after a second of silence was the first idea. It fails when a few nodes still answer, because they never heard the
original's later packets. Changing session every second would keep every node's table of callers full. So the node says it: a packet from
behind its window gets a reply with no message. A 0.3.0 client ignores that. The sender keeps its former session for late replies, and
changes at most once a second, since heavy reordering looks the same.

## The ballot in use

Fresh randomness cannot help, since the promises were for the old ballot. Members could refuse a second value, but a later driver that saw
both could not tell which had won. So a driver compares the wall clock's offset from the monotonic one when it draws a ballot, and again
once it has fixed the value. After a jump it starts over. A limit on the ballot's age would catch a little more, but could starve a slow machine.
The [kept ballot](fewer-rounds.md#attach-in-one-round) is in use for up to 10 s after a promote, under the same check.
Where the clock is not set before the client runs, this stays an [assumption](../docs/promises.md#what-all-of-them-assume).

## What was seen

No real snapshot of a client was taken: CRIU does not start on the test machine's kernel. A real client ran against seven node processes, and its
fields were set back by reflection.

| set back | 0.3.0 client | this client, 0.3.0 nodes | this client and these nodes |
| --- | --- | --- | --- |
| the generator, by one put | 10 of 10 puts lost | none lost | none lost |
| the session, by 300 puts | no answer in 10 s | no answer in 10 s | `ok` in 0.3 s |

A node's own driver and sessions use the same code.

## A resumed node's votes

A resumed node has forgotten its later votes, and has its mark. Its witnesses held later ticks, but ignored the lower ones that it sent as reordered, so it counted in full for good.

| sign of a resume | verdict |
| --- | --- |
| A witness holds a later tick | Built. The witness answers a tick that is no news with its own, and a node that has not made that one is old. It is never wrong, and costs a vote nothing |
| A jump of the wall clock, or a long pause, counts as a reboot | Not built. Every clock step or pause would then cost a quorum of five and a renewal, and with four members an operator. And a hypervisor may put both clocks back |
| After a jump or pause, no vote until the witnesses have answered | Not built. It delays true failovers after every pause, and still trusts the node if those who know are silent |
| The kernel's new random numbers | They differ from what the original drew, but the copy cannot know what that was |
| The VM generation id | Older kernels announce a change only on a netlink socket. |
| VMClock's generation counter | [Built](bugs/resumed-node-forgets-votes.md). Only some hypervisors have it |

One of seven real nodes ran in QEMU, and was put back by 15 s with `loadvm`. Before the change it was still trusted 12 s later, and `status` said that all was well.
Now it was found old 1.0 and 1.4 s after it resumed, in two runs, and repair replaced its seats. Its two clocks moved together, as in a pause, so there was no jump to see.

Without that counter, no sign can close the time before a witness answers. Where the hypervisor puts the clocks back, the copy is in the very state of the original, which had to vote at once and in full.
Every vote would have to wait for another node, or every quorum be five. So this stays an [assumption](../docs/promises.md#what-all-of-them-assume), and the witnesses only limit the harm.
