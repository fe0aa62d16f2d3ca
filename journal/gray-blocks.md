# Gray failures of supervised volumes

A model found these on 0.8.0, by reading reports of similar systems. None lost a write. Their scripts are in `testing/faults/outside`.

## Notes that pass each other

A note counted only if it was later than all of its sender's. Beats leave in bursts, so 1 ms of jitter broke 20 to 22 of 24 idle pairs in 30 s (`reordering-breaks-pairs`).

A set of all recent notes would take each exactly once, but would also hand the rule a volume's older state after its newer one. So the order is kept for each sender, volume and kind. A note that is dropped has been passed by one that says all that it did.
An entry goes after 4 s, when its note is too old anyway.

## A flow that is dead

A network picks a path by the ports, so one bad link kills some flows and spares the rest. A guest waited 944 s on one (`stuck-flow-hangs-guest`).

| flow | how its death shows | then |
| --- | --- | --- |
| TCP from a relay to a gate | Linux has sent it again, or probed it, 4 times with no answer | A new connection, and the requests are repeated |
| UDP between supervisors | The peer's notes repeat no newer stamp for 350 ms | A new port for each further beat |
| UDP from a relay | 20 questions have no answer | A new port |
| TCP of a mirror | The driver sees no progress for 5 s, as before | The pair breaks, and the copy is made again |

For TCP, a time limit on answers cannot tell a dead flow from a slow disk, and a large write on a slow link would be repeated for ever. Java cannot set `TCP_USER_TIMEOUT`. The kernel's count in `/proc/net/tcp` says the same, and is read only while a guest has waited 3 s.
It also replaces the count of unanswered UDP questions by which the relay guessed at a cut.

For UDP, a new port for every few beats would need no evidence. But with one path in four dead, a round trip then fails 44% of the time, and seven in a row would break a pair every few minutes. So a port stays while it works.

## One slow order

Any order that was silent for 8 s got the driver killed, with all its volumes. A server with 200 volumes and syncs of 1.5 s never came back (`restart-never-ends-on-busy-disk`), and one new copy on a slow disk broke three healthy pairs (`new-copy-kills-busy-servers-driver`).

- The agent kills only a driver that says nothing at all. Merely waiting longer would hang that order's guests, as their primary goes on beating. So a volume with an overdue order counts as unfit, and its other copy takes over. An only copy has none, so after 2 minutes the driver is killed even so.
- The QEMU driver reports every 2 s while it waits for the disk, and gives each such wait a thread. Before, 200 syncs queued for 8 threads, and renewals behind them.
- It starts four daemons for each core at a time, and their time limits begin only then.
- The agent saves up to 128 states at once, where it saved 8.

## A slow copy

Syncs of 3 s on a secondary slowed each write, and nothing named it (`slow-secondary-goes-unnamed`). A probe on the secondary would miss a slow link. So the gate times writes, and the primary blames its mirror unless its own probe is slow too.
It does not move the copy: on a fleet that is overloaded, that would add load.

## Readers and goodbyes

QEMU takes 100 connections by default, so idle readers kept the writer out (`readers-lock-out-writer`). The driver now allows more than all gates together. Both relays pass on all answers before they act on a goodbye (`goodbye-drops-open-requests`).

## The scripts as they were written

Their first forms, for 0.8.0, now fail in their set-up: a reader's credential needs `--prefix`, and a host that only reads must be named in `readers`. With those two lines added, all seven pass.

## What is left

- A dead flow under a mirror still breaks the pair. A flow that drops only a gate's large packets is not noticed until Linux gives up, as the relay's probes pass.
- A takeover waited 2 s for the mirror's promise. That has [gone](pulses.md).
