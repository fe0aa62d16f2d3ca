# The main job at full size, with leaders and lives

## The question

Leaders and lives have run on [a quarter of the fleet](quarter-fleet.md), with no run of 0.8.0 beside them. That cannot say:

1. On all 2,800 nodes, is a rack's p99 half that of 0.8.0 on the same machines, and what holds up the largest wave?
2. Is every call answered when a zone dies, with 400,000 failovers?
3. Is a zone whole 30 s after a power cut, when each node has its full number of partners and gossip covers the whole fleet?

## The smallest cluster that answers it

The machines are those of [the run of 0.8.0](full-size-0.8.0.md): 252 of 4 cores. Each case is played once. Then the same machines are wiped, and 0.8.0 plays the same rack's death.
