# The verifier: split by epoch, then search each key

## The problem

The usual linearizability search tries orders of the operations in flight and remembers the states that failed. Its cost
grows with the subsets of concurrent writes, and an `unknown` write stays concurrent with everything after it. A fault
test on a hot volume has hundreds of both. The keys of one volume can't simply be checked apart either: a `put` depends
on the epoch, and every answer shows it. We did not build that plain search at scale. It exists as `BruteForce` in the
tests, where it is the definition that the real one is held to.

## Why a volume splits exactly

Every answer names the epoch in which it took effect. Let D(e) be the arrival of the first answer that shows an epoch
above e.

1. In any valid order, epoch e is over by D(e).
2. It may as well end exactly then. Its own operations only gain room. Every answered operation of a later epoch ends at
   D(e) or after, so making it wait for D(e) adds no constraint between any two of them.
3. With the boundaries fixed, the record needs no search over orders: each outcome is a function of the record in its
   own answer, and each step from e to e + 1 needs one valid request sent by D(e).
4. Each key is then a plain register whose windows are clipped to their epochs. A two-tick gap spliced into the clock
   at each boundary turns epoch order into time order.

One link remains. If no answer shows epoch e, either copy may have been its primary, and that decides whose `unknown`
puts could land, on all keys together. Those cases are enumerated, up to 4,096.

## The search for one key

Before it (`KeyReduction`): the only write of a value that was seen did happen, and before it was seen. That turns most
`unknown` writes into ordinary ones or discards them. A put and everything that grew from it, if their windows share a
moment, become one anonymous put. Stale reads, lost updates and invented values are refuted here, with at most four rows
as evidence.

In it (`KeySearch`, `NextSteps`): reads that fit are taken at once. Of writes with the same effect only the one that
ends first is tried. An `unknown` write is tried only when something is waiting for its value. Only dead ends are
remembered, and a budget bounds them. Running out is `UNDECIDED`, exit 1.

## What was tried

All on one key, with histories from `RandomHistory`, on a machine shared with other work.

**Correct histories**, 20,000 operations, budget 20 million. 48 shapes: about 5, 30 or 300 in flight; new values every
time, or a pool of 3, 30 or 1,000; none or 20% unknown; with and without epoch changes. The 12 shapes with new values
passed from the first version on, so the table is about the 36 with a pool.

| search | undecided, of 48 |
| --- | --- |
| never leave a value that has users and no writer left | 18 |
| **match a value's next 64 users against its remaining writers, by time** | **12** |
| that, and jump back and shuffle after 50 retreats, 1 choice in 8 | 13 |
| the same after 10 retreats, 1 in 2 | 17 |
| the same after 10 retreats, 1 in 32, longer jumps | 19 |

We expected random restarts to help, as they do for SAT. They did not, and the last two settings even lost shapes with
new values, so they were removed. The 12 that remain have 30 or more operations in flight and pools of 30 or 1,000.

**Slightly stale reads.** 300 correct histories of 10,000 operations with new values: 10 to 1,000 in flight, up to 50%
unknown, default budget. All passed, the slowest in 1.2 s. Then one `get` in each was given the value of a `get` about
one window earlier, which may or may not be wrong.

| refutation before the search | undecided, of 300 |
| --- | --- |
| a whole operation lies between a value's write and its use | 8 |
| also a value's span from write to last use | 6 |
| **instead, two lineages (a put and its chain of compare-and-sets) that interleave** | **0**, with 220 refuted |

The second looked at one value at a time, and the third follows it through compare-and-sets.

## What brute force caught

`AgreementTest` compares verdicts on random histories of up to 16 operations, most of them disturbed. It found two
faults, both of which rejected correct histories:

- Choices are worked out again after backtracking instead of being stored. Listing the open steps also dropped expired
  ones, and did so at a different point the second time, so the list shifted and a choice was skipped (seed 370,246).
- The first look-ahead served a value's users in order of their ends. A read that ends later can still come before a
  compare-and-set and share its write (seed 82,043).

The final version agreed on 5,000,000 histories (`-Dhistories=5000000`). The build runs 60,000, and the two seeds above.

## Choices where the format is silent

- `got_value` is judged for `get` only, since no other operation is defined to return one.
- The rule for an empty epoch is strict to the microsecond, with ties allowed either way. A replay must therefore stamp
  an answer and publish its epoch in one step, and likewise read the epoch and stamp the start.
- A `due_us` may round either way when `at_ms` falls on half a microsecond.

## What the commands cost, before 0.4.0

Single runs, including JVM start for the commands, on a 32-core AMD EPYC that was overloaded with other work, with Java
17 limited to 4 processors (2 for reading). The histories came from an in-memory model.

| work | time | heap |
| --- | --- | --- |
| `workload storm --full` | 8 s | |
| reading that workload | 5 s | 120 MiB kept |
| reading it with `--volumes 20000000` | 38 s | 803 MiB kept |
| `verify` of `storm --full`, 145,767 operations | 8 s | |
| `verify` of `flood --full`, 1,219,980 operations | 22 s | ran in 2 GiB |
