# A copy saves that it is whole, and of which volume

The rule for storage servers took two names for identities: a server's, which outlives its disk, and a volume's, which outlives its deletion.
Tidepool's answers were right in each of the three losses that followed: [a wiped recruit](bugs/wiped-recruit-is-attached.md), [a wiped fence](bugs/wiped-server-unfences-old-primary.md) and [a reused name](bugs/reused-name-old-pair-acknowledges.md).
The options that were not taken were rejected by reasoning, and have no numbers.

## Who knows that a server has every block

| option | verdict |
| --- | --- |
| A primary that restarts drops its saved recruit | Misses a primary that was only cut off, and an `attach` that is still under way |
| Each disk has a random id, which the primary saves | Stops the primary from attaching. The wiped server still promotes if the `attach` was already sent |
| **The recruit saves it, on the disk that has the blocks** | Taken. The fact is lost together with the blocks. A checksum at the end of the copying covers a wipe in the middle |

## Which volume a copy belongs to

| option | verdict |
| --- | --- |
| Stop both copies before the name is used again | Leaves the safety to an operator, and to servers that may be unreachable |
| Copies watch or poll for a deletion | A pair that is cut off from Tidepool goes on, and it must, as a healthy pair outlives Tidepool |
| The host is given the first epoch as an argument | Safe only if someone passes it |
| **The first primary stores its epoch in a key, which a host has read when it opens the volume** | Taken. The key goes with the volume. Its absence also tells a new volume's empty copy from a wiped one, which nothing else could |

A server that has blocks and finds no key could take the volume for a new one, and drop them. But a recovery can lose a volume's keys too, so it waits for an operator.
A name that is used again on the same two servers therefore needs their old copies removed.

## The check

`examples/harborline/check` used to miss a planted write that is acknowledged after its mirror has timed out. The host gave up at the same moment, and never heard the false answer.
A host now waits twice as long as a primary does. With that bug planted in the Python server, `fio` finds a lost block at the second fault (one run).

## Cost

A host needs Tidepool once, to open the volume. A new volume takes a `get` on each copy and one `put`. The stalls of `FailoverTest` are as before: 1.09 to 1.11 s for four faults, 1.64 s and 2.14 s for the other two.
