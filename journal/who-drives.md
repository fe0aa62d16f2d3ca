# Who drives the round

## The problem

Somebody has to send a cell's seven requests and count the replies. If the storage server does, a promote needs no
particular node, but the server seals about ten datagrams and opens about eight. If a member does, the server sends one
and gets one back, but it has to pick a member, and the storm is the moment when one of them is dead.

We chose the client at first without measuring the other side. The only figure was that a write through the gateway took
about 1 ms longer, which mostly measures HTTP. When 60,000 promotes at once turned out to be bound by the senders
([speed.md](speed.md#all-at-once)), that was no longer good enough.

## What was built

[`member-driven.patch`](../experiments/who-drives/member-driven.patch) applies to commit `98bd487`, and is no part of the
product. We tried to make it the best of its kind:

- The client sends one sealed datagram to one member. After a wait it asks a second, and the waits then grow fourfold.
- The member runs the product's driver, starting from its own copy of the cell. The start-up rehearsal warms that path.
- A promote carries no request key, so it keeps the [one-round takeover](fast-path.md). Other writes are keyed.
- All clients of a cell try its members in the same order, so they share rounds and do not outbid each other.
- `member:MS` hedges after MS milliseconds. `shun:MS` also never asks a member in the dead rack, as a survivor knows
  where its silent peer was. That is the best case: the survivor's guess is always right.

All operations go this way, not only promotes, unless the client has to look the volume up first. On one machine every
member is equally near. The patch has not been through the model check or the simulator; every history below passed the
verifier, with all promotes granted.

```sh
git worktree add ../member 98bd487 && git -C ../member apply "$PWD/experiments/who-drives/member-driven.patch"
./tidepool workload storm-paused /tmp/paused --full
experiments/who-drives/run ../member /tmp/paused client member:10 shun:10
```

## A first try, on a crowded machine

12 nodes, 100,000 volumes and 3,000 promotes, on six cores that other work kept busy. The ways took turns three times.

| 3,000 promotes | `client` | `member:10` | `shun:10` | `shun:250` |
| --- | --- | --- | --- | --- |
| over 10 s, a rack dead: p99, ms | 486, 149, 61 | 110, 1,438, 257 | 260, 141, 171 | |
| a node paused as well: p99, ms | 81, 130, 662 | 121, 110, 172 | 101, 125, 123 | |
| all at once: last answer, ms | 542, 840, 761 | | 919, 707, 1,759 | 243, 550, 579 |

The first two rows show only the noise. They did show that a hedge feeds on itself: once the median wait passed 10 ms,
74 to 87% of the promotes were driven by two members or more.
