# Whether a zone heals by itself

## The problem

On 498 machines, a zone [had not healed](half-fleet-causes.md#the-zones-return) five minutes after a power cut, and 491 volumes could not be read. No large run had seen the healing end.

## In simulation

`ZoneReboot` cuts the power of one zone of three. Machines have one core and three nodes. One in 33 stays dead, one in 40 is wiped, and one in 16 is twice as slow. Clients never stop.
Each row is one run, in which every volume was read at the end, and again after a vouch. No code was changed for these runs.

| nodes; volumes; a message costs; requests a second | the counts of cells stop changing after | volumes that kept five disks or more, and could not be read | four disks, before and after the vouch | three disks |
| --- | --- | ---: | --- | ---: |
| 540; 21,600; 0.9 ms; 300 | 180 s | 0 | 29 unread; none | 3 |
| 180; 9,000; 1.5 ms; 200 | 220 s | 0 | 34 unread; none | 2 |
| 72; 3,000; 2 ms; 60 | Not in 600 s | 16 | 118 unread; 30 | 10 |

**So the healing ends, unless a machine has too little CPU to drain its socket.** The cells that are left kept only four disks, and [wait for a vouch](five-until-renewed.md) by design, or kept three.
The last row was the first form of the test in `ZoneRebootTest`. Its dead machine was half a rack, so those nodes were held for ten minutes, and its slow machine [stayed swamped](bugs/slow-machine-stays-swamped.md). That test now has 108 nodes at 1.5 ms, and the last row is an expected failure beside it.

The fleet had 1,404 nodes and 18 times the seats on each. The run of 540 nodes took 13 minutes here, and we did not run that size.

## On real processes

`bench/mass-failure/run.py power --machines 4 --per-machine 3 --dead 1 --wiped 1` put six of the zone's nodes on each of two cores, on a machine whose load was 130. In that one run, every write took under a second from 17.5 s, and all 12,857 cells were whole at 26.4 s.
That misses the script's limits of 10 and 15 s. All 1,443 volumes that had been written were read back, and none had lost a write.
