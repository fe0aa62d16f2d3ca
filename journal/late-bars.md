# A late bar or unbar undoes nothing

## The problems

**A late request.** A proxy holds an `unbar` up. Its operator gives up, and bars the server. Then the `unbar` arrives, with the bytes of a new request, and a server that has lost its data can become primary.
[Release 0.6.0](bugs/queued-unbar-undoes-later-bar.md) guessed from closed connections and from its own pauses. That cost each call 20 ms, gave a 504 within 2 s of a pause, and could not see a proxy.

**A stalled hand-over.** A `bar` reads a volume's record, checks that it still stands, and stalls. An `unbar` succeeds. The bar resumes, and takes the volume from the server. It then gave sole copies back, unless it died first.

## The version

`servers` shows a version for each server, and a request over HTTP or gRPC must name it. The commands and Java use the one that they first read, since no proxy stands between them and their caller. A change takes these steps.

1. It reads the roster, and stops if the version differs.
2. It reserves the number that it will write on four nodes, reads those four, and checks the version again.
3. It writes to all nodes, and does its work.
4. It reads all but three nodes, and succeeds only if no higher number is reserved and still unwritten.

Of two rivals, either the one with the higher number sees the other's write in step 2, or the other sees its reservation in step 4. So a change that was answered `ok` is never undone by one that named an earlier version.
A change that asks for the state that the server is already in passes the checks. A plain retry after a timeout therefore works, and so does the repeat of a removal, whose server `servers` no longer lists.

| option | why not |
| --- | --- |
| Check the version once | The request can stall after the check. Spin finds that in 315 states |
| Derive the written number from the named version, and delete reservations | A bar and an unbar can name the same version, and either can be the late one. Any fixed winner is wrong in one of the two orders |
| Leave out step 4 | Both rivals pass their checks before either writes. Spin finds that in 7,455 states |
| Let an unbar reuse its bar's number, as in 0.6.0 | An unbar of a server that is not barred would leave the version as it was, so a late bar would pass |

## The hand-over

Each hand-over names the epoch that the bar has read. So `unbar` moves every volume that still names the server to its next epoch, with the same copies, by an ordinary attach or promote. The cell then refuses the stalled request, and the bar's code for giving volumes back is gone.

A bar that reads the record after that must learn of the unbar. It asked the nodes, but went on if none of them answered. It now needs four answers, and Spin catches a bar that takes one.

Raising epochs at every `unbar` would cost each volume of a healthy server a refusal whenever a script repeats the command. So a finished unbar marks its reservation, and the next one raises nothing unless a bar has begun since, or the server was ever removed.

## Evidence

`testing/model/barorder.pml` has one bar and one unbar on three nodes, with gossip and any stalls. It is safe in 2,786,243 states, and catches five planted faults. With four nodes it did not finish in 200 s.
It leaves out removals, and disks that go back. `MissedBarTest` stalls the real code at each half millisecond.

## Costs and limits

- HTTP and gRPC callers must list the servers first.
- A change takes one more read of four nodes. An unbar also takes a listing, a last read and a small write.
- Two changes of one server at the same moment can both end as unknown. A change that ended as unknown has no protection.
- An `unbar` ends as unknown while one of the server's volumes also names another server whose bar is unfinished.

## An independent check

A model that wrote none of this replayed old versions on real nodes, after bars and unbars by the command of 0.6.0, and after a removal and a new addition. Each was refused as stale.
It found one fault. Once a server had ever been removed, every `unbar` raised the epochs of all its volumes, even a late one with a made-up version. Nothing marked the removal's reservation as finished, and the first unbar now does.
Tests failed when it took out the check of versions, and the raising of epochs.
