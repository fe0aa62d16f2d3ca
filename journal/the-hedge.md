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

The floods are those of a test that `OverloadTest` has since taken in: seven nodes at 60 µs a packet in and 140 µs out, and for four seconds ten times what one node can serve. Each figure is one run in simulated time, and each row includes those above it.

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

## The second rule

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

With no quorum, the leader's turn doubles up to 4 s, and ordinary work is repeated four times a turn. Its leader worked on it for two turns at most, until [that lease went](limiter-by-leader.md#what-fresh-seeds-showed).

## Other mistakes

- **The round trip was taken from the first ping of a request.** With three dead members, a caller 148 ms away took 14 round trips for an attach. Each look's pings now have an exchange of their own.
- **A node first called itself busy above 200 requests a second.** That is a light load, and a read then waited 528 ms for a paused anchor.
- **One leader's refusal for overload ended the call,** even if that leader had been left. Now only the present leader's counts, at the third time, and a try that has left is repeated until its time is up.

## The third rule: members find out

The second rule made a caller wait a second for a dead anchor whenever the members were busy. In a real storm with a node paused at the crest, the promotes' p99 was 720 ms, and ordinary calls to a dead rack's anchors took over 2 s.
In `rivals` seed 18 a far promote took 21 round trips. No fixed patience will do, since a caller cannot tell a dead node from one that is behind.

A member can: a node that is behind goes on sending it rounds. So a ping now names the late leader, and a busy member that has not just heard it makes one inquiry for all callers (`Lookout`). It sends a second pong with the finding.

| the member finds that the leader | its callers |
| --- | --- |
| Has sent nothing during three pings. They take 60 ms, or twice the longest silence that has lately ended | Leave at once. So does each later caller, at its first ping |
| Sends rounds, and has not read the ping after 125 ms | Leave if the member has time to spare. A wave alone leaves time, unless it has filled the cores |
| Answers at once | Leave unless it answers them too, since their own path is broken |

The paused node's p99 fell from 720 to 169 ms, beside 157 with no pause (`storm.py pause` on four cores, one run each). Seed 18 passes.
The threshold follows the stalls that it sees, so a starved host raises it: a wrong verdict ends as a silence that is then timed.

- **A leader with a queue that the others lack is passed over.** Reads do so from 10 ms, since any member serves them in one phase. Writes do so from 40 ms, and only round a single node.
- **A node that was left stays shunned while its pings are slow.** With a fixed 5 s, each caller met a starved node again and again.
- **A round goes round a member that lags,** in votes or in reads, and asks it as an extra four times a second. Before, any answer cleared a member, so a hung disk was asked again after each read.
- **Members that declined are asked again.** After a restart they decline for a moment, and a caller that reached only those then waited out its time. About one `cell` seed in 1,500 showed it.
- **All callers turning to the same stand-in** overloaded it, where seven nodes share all cells. They now take the first that is calm.

## A leader that answers only pings

Behind a path that drops large datagrams, a leader held each call for a second, and the next such member for two more. A calm leader reports on each repeat at once. So one that has answered pings and none of three requests is now left after 250 ms.
In simulation two such members cost a read 1.4 s, where they cost 3. It was not run on real processes. The caller passes such a member over for only 5 s, since its pings are quick.

## A starved anchor

Two cases of `StarvationTest` passed only by chance, and are now expected failures with their limits unchanged. A model traced the slow calls of both.

- **A node that stalls for 170 ms at a time.** No member tells callers of it, so each of 24 waits about 55 ms once. That is half of the 1% that the test allows. The rest are callers whose shunning lapsed after one lucky ping, and slow writes beside the node's renewal.
  A ping every second, in place of every 2.5 s, left the test failing on three seeds of six, and was not kept. Leaders would have to name a node that they keep standing in for.
- **A slow node that every quorum needs.** On 3 of 35 seeds the p99 was between 2.4 and 5.8 s, and the ceiling is 3. In the worst, nearly all slow calls began within 6 s of each other, and took up to 23 tries. We did not find what starts that.

## What is left

- A lost request or answer costs the first look. A proposer asked seven members, and bore 5% loss with a p99 of 6 ms. A lone promote now has about 130 ms there, and 900 at 20% loss, in simulation.
- No member tells an idle caller of a dead anchor. It learns with its first request.
