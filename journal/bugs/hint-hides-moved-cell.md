# A former member with a failed disk hid a moved cell

**Found by** a model that tested the cluster under stress.

**How it showed.** Six nodes of a cached location were drained and stopped, and the seventh ran on with a failed disk. Every call of that client, promotes too, ended as `overloaded` on an idle cluster. A new client succeeded at once.

**Cause.** The seventh node answered that it was busy. One such hint switched the look-up off for the whole call, since silence might then be overload.

**Fix.** There are three parts.

- A node that refuses for a disk fault now sends a reply of its own, `UNABLE`. It asks for a pause, and is no hint of overload. See [overloaded-without-overload](overloaded-without-overload.md).
- Whatever hints and queues say, a call asks the catalog when it is 2 s old, and again each time its age has doubled. That covers nodes of 0.5.0, and former members that really are busy.
- An operation that times out before a majority has answered asks too. A caller whose timeout was under 1.5 s never got as far as a look-up, even on an idle cluster.

**Not chosen.** Asking twice a second whenever a majority is silent. In a flood that is true of most calls, and the look-ups would add to it.

**Cost.** In a flood, up to four look-ups for a round that is out for 10 s. The promotes of the script now take 1.1 s.

**Test.** `HiddenMoveTest`.
