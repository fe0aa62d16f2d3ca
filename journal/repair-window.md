# One window on background work

## The problem

The pacer saw only a late loop. On a full link the loop is idle, so repair went on at full speed, and each failed swap queued a retry.
Repair also ran at the crest of a wave of failovers, and load could slow a drain a thousandfold.

## The decision

- Each node has one window for its background work. Late and lost answers shrink it, and it is filled in order of need.
- A cell that lacks two members or more goes ahead of ordinary clients. Other work lets a crest pass, and is rationed in a storm.
- Load never makes a group of mending, of a drain or of hand-overs wait for more than 2 s on average.
