# When a caller leaves its leader

## The problem

A caller asks the cell's last seat, the anchor. If that is dead, paused or out of reach, another member must lead, and the caller waits until it decides so.
If the anchor is only late, leaving it is dear. The next member needs two phases, and its promises push the anchor into two phases as well.

## The first rule, which collapsed

After 40 ms of silence the caller repeated its request, and pinged the leader and two other members. It turned to one of those if the leader stayed silent twice as long as that ping had taken.
The idea was that an overload slows all pongs alike.

That guess was wrong, because overload is not even. In a full-size `waves` on one machine, a hot anchor was 50 to 200 ms behind in its socket, and cooler members answered first.
A promote took three to four tries, the run had 670,000 pings and 550,000 messages of two-phase rounds, and the p99 was 1.3 s or worse. With the first look at 400 ms, a promote took 1.00 tries.

Simulated floods showed a second fault. Pings were answered as they were read, so a crowd's pings kept the socket full, where nothing has priority and no reply reports a queue.

## Each change

The floods are those of `LeadersFloodTest`: seven nodes at 60 µs a packet in and 140 µs out, and for four seconds ten times what one node can serve. Each figure is one run in simulated time, and each row includes those above it.

| answers a second | 3,000 callers read | 300 callers write | 3,000 callers write |
| --- | ---: | ---: | ---: |
| The first rule | 571 | 2,418 | not run |
| A caller pings a silent node less and less, and holds new work for silent members | 672 | 3,493 | 410 |
| A flooded node answers only a few ordinary pings in a turn | 17,922 | 12,091 | 1,296 |
| Only calm members lead in place of a late one | 24,947 | 12,417 | 11,534 |

The last row was on a knife's edge: small changes later took its last column to 3,861. Tries queue as work that has begun, and no reply reported that queue. With it reported, the figure is 11,675.
The remaining cliff was the pings of all seven members after a long silence. Ordinary work whose caller has heard of a queue now pings one more member each time. That took 300 callers who write at six times the capacity from 5,983 to 12,595.
Taking two nodes' queues for a sign that all have one, in place of four, gained nothing.

In the last column the pings fell from 175,970 to 6,698 with the last change, and the slowest promote from 486 to 123 ms.

## The rule now

Silence cannot tell a dead anchor from a swamped one. But a wrong guess is cheap while the members have time to spare, and they know whether they have. So a pong says whether its node is *busy*: at the crest of a wave, or behind with its requests. It says the same if it has heard the anchor in the last 30 ms.

| the caller hears | it turns to another member |
| --- | --- |
| A member takes the leader for dead | At once |
| A member is calm | If the leader does not answer a ping within twice that member's time, and at least 10 ms. That is about 50 ms after the request |
| The members are busy | After 1 s of silence and a second ping. Ordinary work waits twice as long. With 250 ms, [a full-size wave collapsed](anchor.md#the-collapse) |
| The leader answers pings, and not the request | After 500 ms and ten round trips, which doubles with each leader. Ordinary work starts at 1 s, and busy members get four times as long |
| The leader declines, or cannot write | At once |

Every wait grows with the caller's usual answer time, its round trip and the queue that the leader has reported. A queue that no other member shares counts for 500 ms at most. The first look costs one ping, and no repeat.

A caller remembers a node that it left for its silence, or that a member takes for dead. Its other cells then begin with their next seat, and the node is pinged until it answers. One that calm members have outrun is passed over for 5 s, as it may be starved. So a dead anchor costs a caller one wait, and not one for each volume.
All callers go through the seats in the same order, so they agree on the stand-in.

With no quorum, the leader's turn doubles up to 4 s, and ordinary work is repeated four times a turn. Its leader works on it for two turns at most, so those that were left stop asking.

## Other mistakes

- **The round trip was taken from the first ping of a request.** With three dead members, a caller 148 ms away took 14 round trips for an attach. Each look's pings now have an exchange of their own.
- **A node first called itself busy above 200 requests a second.** That is a light load, and a read then waited 528 ms for a paused anchor.
- **One leader's refusal for overload ended the call,** even if that leader had been left. Now only the present leader's counts, at the third time, and a try that has left is repeated until its time is up.

## What is left

- The patience that ended the collapse has a price. In `rivals` seed 18, the anchor and two members die while a rival keeps sending refused promotes. The others are then at a crest and say that they are busy, though they keep up. A far promote waits 1,130 ms, or 21 round trips where 10 are allowed. It is an expected failure in CI.
  Its single pings all went to a dead member, and we first took that for the cause. Pinging one that had answered changed nothing, since every pong said busy. Untried: give the longer patience only if a member is really behind, and have a pinged member probe the anchor. Either needs a full-size wave to judge it.
- If 3,000 callers write at four times the cluster's capacity, it answers 9,358 a second, and is not quick again within 2 s. Votes then wait behind tries in one queue. Queuing tries with the questions was worse: 1,086 answers a second in place of 11,675.
- If one node anchors all the cells of a crowd of 3,000 callers that ask ten times what it can serve, they overflow its socket before any has heard of a queue. The nodes then answer about a third of what one could.
- No member tells an idle caller of a dead anchor. It learns with its first request.
