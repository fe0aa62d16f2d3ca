# The anchor and its lean rounds

## The problem

A promote and its attach took about 100 datagrams on 0.8.0, and the main job was slower than ZooKeeper's. [A prototype](../experiments/lead/prototype.patch) showed that one member could decide a slot in one phase, with a p99 of 62 to 198 ms in `waves`.
It was not safe. This page is about building it safely, and about what that cost. A model did the work and the measuring.

At full size the p99 is now 123 to 235 ms, about a third of ZooKeeper's on a quiet host. [Another page](time-through-leaders.md) says where that time goes.

## The rules, and how each is kept

[The manual](../docs/protocol.md#the-anchor) lists them. These choices were open:

| question | choice | why |
| --- | --- | --- |
| How does a member refuse an earlier life of the anchor? | The life's ballot is a floor under all its promises in the cell | It is the mechanism that light promises had, which anchored cells no longer need. The floor also rules the takeover out |
| Is that floor shown in every answer? | Only beside a vote, or to an `Accept` that it refuses | A refill would store it, and the anchor would then find a promise in every slot |
| Where does a state say that it is anchored? | In the place of the number of seats | 0.8.0 votes from a row's head without reading the rest. With a flag at the end, a node that went back would have cast takeovers. Now it finds no seat |
| In which generation is a cell anchored, if the same slot swaps seats? | The later one, wherever the command stands | That swap was decided by the old rules |
| What is the alarm for a second value? | A logged fault, and no quarantine | The member is sound, and quarantining three would stop the cell |
| Are votes counted by a bit mask, as in the prototype? | No, by `Tally`, from whole answers | It costs about 4 µs a promote, and doubted seats and lives need no second set of rules |
| Do rounds use `Accept` and its replies? | No, bundles that want no reply | Questions, answers and decisions then share datagrams. The alternative was not measured |

`AnchoredAcceptorTest` and `LeanRoundsTest` have a story for each rule. We removed 16 rules, one at a time, and a story failed for each. The story of late answers missed its fault at first, since they came after the second round had ended.

## Each change

These are single runs of `waves` on 32 cores, by [`measure.py`](../experiments/lead/measure.py), and every history verified. Each row includes those above it unless it says otherwise.
They had seed 7311, and only the 85,000 volumes that the workload touches. The machine was a new one for each group, and its host had other tenants. **So a difference under a quarter may be noise.**

| group | change | promotes' p99, ms | the largest wave's | its µs a promote: all / nodes' loops | stolen cores |
| --- | --- | ---: | ---: | --- | ---: |
| 1 | The first hedge | 1,275 | 1,545 | 825 / 400 | 4.7 |
| 1 | A hedge of 400 ms, under the profiler | spoiled by the profiler | 343 | 348 / 175 | 5.5 |
| 2 | Decisions are learned after the crest or the storm, by the anchor too | 182 | 193 | 250 / 120 | 0.2 |
| 2 | A young generation of 128 MiB, under the profiler | 174 | 185 | 264 / 137 | 0.1 |
| 2 | That with naps of 3 ms for 8, not kept | 191 | 186 | 255 / 133 | 0.7 |
| 3 | Votes pass the promotes that have yet to begin, with [the second hedge](the-hedge.md) | 135 | 125 | 233 / 113 | 0.2 |
| 4 | Questions make way for a wave that lacks cores | 216 | 213 | 262 / 130 | 2.8 |
| 4 | Turns are spaced through the whole wave | 129 | 142 | 223 / 109 | 0.1 |
| 4 | That with no ping before a primary's promote. It is unsafe, and only shows the ping's cost | 99 | 107 | 206 / 101 | 0.1 |
| 4 | Instead, the optimizing compiler and ten times the warm-up | 126 | 94 | 206 / 83 | 0.1 |

- **Learning cost more than voting.** In the profile of the second row, the anchor's own learning took 15 µs a promote, and a follower's vote about 6. Seven members learn, and four vote.
- **A promote queued three times.** Its try, its votes and their answers shared one queue on each node.
- **Making way has not shown a gain in the largest wave.** The fourth wave, which meets the third one's attaches, went from 146 ms to 65, 93 and 50 in the three runs that also had the spacing. The attaches' p99 went from about 110 ms to 200 or 300.
- **Naps ended the waits that called for them,** so loops began them late and dropped them in mid-wave. The table's row spaced every busy wave. What ships needs 8,000 packets a second and some wait for a core, and was not timed by itself.
- **The optimizing compiler** took the busiest loop from 152 ms to 92, but still compiled for 30 µs a promote in the wave. It and the larger young generation are `TIDEPOOL_OPTIMIZE=1`. That is off, since a start took about 12 s more of CPU, and a returning zone's cores are full already.
- **The default young generation** costs 10 to 19 µs a promote in collections, against 3.

## The collapse

With all 2,000,000 volumes and a host that withheld 10 cores, the p99 was 8 s, and 95,848 operations went unanswered. ZooKeeper had 608 ms on that machine.
Promotes took 3.4 tries. Callers sent 1,250,000 pings and 750,000 look-ups, and 21,000 lean rounds gave up. Two runs with the optimizing compiler had 1.5 and 2.1 s, one of them with only 1.3 cores withheld.

We found two causes.

1. **Every timer took a wait of 250 ms for a fault.** Callers left their anchors, rounds gave up, and members told callers that a stalled anchor was silent. Each of those starts two phases, which lengthen the waits.
   Now callers are four times as patient while members are busy. A busy node's round waits its whole second, and it calls a member silent only after 400 ms. So a dead anchor or a cut costs more in a wave than in calm.
2. **We had bundles report their sender's queue to the leader's limiter.** That queue is of new work, which votes pass. Leaders then held back all their ordinary rounds. The returning rack's checks had a p99 of 3.0 s with the reports, and 118 ms without.
   We first blamed the storm's decisions, and slowed their handing out to a quarter. That stays, with no gain shown.

With the first cure alone, the trimmed workload on 16 cores had a p99 of 593 ms and 1.14 tries. 689 operations went unanswered there, none of them promotes. That run was not repeated with the second cure, and no later host withheld over two cores. **So the collapse is not shown to be gone.**
The patience has a cost: in one simulated run, [a promote past a dead anchor](the-hedge.md#what-is-left) now takes too long. Passing a request on to a living anchor, and not outbidding it, would let the timers be short again.

## Other mistakes

- **Rounds that asked a spare were not timed,** as in TCP. Where every disk was slow, patience could then never grow.
- **A member with a slow disk looked like a cut,** and two phases waited for that disk twice more. A round now asks whether the member is there.
- **Our profiler spoiled later waves.** Having 37 JVMs name their code takes seconds of all cores.
