# The question, and how a caller avoids it

## The problem

A caller of 0.8.0 ran Paxos itself, so it knew whether any member could have voted for its write. A caller that sends its write to a leader does not.
The message can reach any member, at any time and more than once. The models in `testing/model` find three faults in the simple form, which sends the write and waits:

- A write is applied twice, once its receipt has been dropped.
- A write that was given up overwrites its caller's next one.
- A primary that can send, and hears nothing, promotes itself. It deposes the good copy and never learns that it has won.

The cure is a *question* before each write's *try*. It changes nothing, brings a stamp, and shows that the caller can hear.
But it is a second pass through a busy leader's queue. In the prototype the promotes' p99 was 62 to 198 ms without it, and 119 to 153 ms with it, on another storm of the same size.

## What each write needs

The question does three jobs, and few writes need all three.

| write | a stamp | a sign that it can hear | a firm refusal | so it sends |
| --- | --- | --- | --- | --- |
| A secondary's promote of an epoch that it has seen | No horizon stops a promote | No. A deaf secondary won in 0.8.0 too | The receipt | The try alone |
| A primary's promote of such an epoch | No | Yes | The receipt | The try, if any member of the cell was heard in the last 250 ms. Otherwise a ping first |
| Any other promote, an attach or a switchover | An attach does | Yes | Yes: a mistyped or barred server, an early epoch | A question |
| A put, cas or transaction | Yes | No | Yes | A question, unless a leader has shown the cell's state in the last 250 ms |

A ping is answered as it is read from the socket, ahead of every queue, and reads no row. Promotes that begin within 10 ms share one ping if their cells share its node.
In `QuestionTest`, a server that promotes 20 volumes as their primary sends 21 messages, where questions would take 40.

## Options that lost

These were argued, and not built.

| option | why not |
| --- | --- |
| Take any node's answer as the sign | Behind a one-sided partial cut, a caller can hear some node and no member of this cell |
| Share the sign among the clients of one process | It would help only the benchmark, whose process plays thousands of servers |
| Let the leader vote while it asks the caller back | A vote cannot be taken back |
| Send writes with a user's key without a question, since they have a stamp | Once a try has left, the only honest answer to overload, a full node or a missing majority is `unknown`. The question keeps the hint and "this try had no effect" |

## Writes that were given up

Such a write stays in its place in the caller's line for the cell. The next request with a try carries it: a promote as itself, and any other as a cancellation with its id.
It is forgotten once a leader has answered for it, or the known epoch has passed it. It cannot be kept with the cached route, since a route is evicted and the promise of order is not.
So the caller has a table of them, for up to 16,384 cells. Beyond that it refuses ordinary writes to other cells, and settles the oldest.

All items of a request get the timeout of the most patient one. With timeouts of their own, a leader could drop the first write and apply the second, and a copy of the first could then land elsewhere.

## What went wrong on the way

- **A cancellation that the leader forbade was first taken for settled.** A deposed server can be attached again, and its old write could then land after its next one. It is now kept.
- **The rollback alarm missed writes that a leader turned away.** It judged them by the state in the route, which a proposer always had. A leader shows none with such a refusal, so the guard now reads the cell.
- **The simulator called a cancellation "applied twice".** It gets a new stamp, so it can leave a second receipt under an id whose first was dropped. That changes nothing, and nobody waits for it.

## What it costs

A secondary's promote with no majority is now `unknown`, and may land when the cell returns. A primary's promote that skipped its question and meets a bar is `unknown` once, and refused as barred the next time.
