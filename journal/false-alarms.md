# Status tells of one moment, and only a lockout pages

## The problem

A trial of 0.4.0 found that status could not be taken at its word. A node that had hung showed an old "All is well" while a rack was dead. Just after a power cut,
`status` said LOST and advised a recovery, which can lose data. And one browser tab with an expired token turned the cluster red and paged.

## A survey's time

A node kept its survey until a timer cleared it, and after a hang the waiting request ran before that timer. A survey that was under way during the hang was worse:
its timeouts fired before its replies were read, so it took running nodes for silent. The page then stamped whatever came with the browser's own time.

| option | why not, or why |
| --- | --- |
| Only check the kept survey's age by the clock | It is needed, but it misses the survey that was under way |
| Discard a survey that took too long | An honest one takes up to 16 s when nodes die under it, and a pause of 3 s spoils one |
| The page compares the survey's time with its own clock | A browser whose clock is a minute off would never show a status |
| **Repeat a survey during which its asker stood still, and hand over its age** | Chosen. A timer ticks only while a survey runs. The age goes to the page in HTTP's `Age` header |

The page withdraws its verdict by that age alone, so a frozen tab and a laptop that slept are covered too. A sighting's encoding has no room for a new field,
and 0.4.0's `status --from` must still read it. So the age travels as a fact of the first node's vitals.

## LOST after a power cut

Three power cuts of 9 real nodes did not show it. A simulated one did, in 3 of 6 seeds, with a survey every 30 ms. The first guess was a roster that lacked the members' new
incarnations. That was one of two causes. The commoner one was a member that started late: the others had renewed their seats without it, so in its own copy of the cell
six seats were of incarnations that no node held any more. The catalog could not correct it, as a renewal does not write the catalog.

| option | why not, or why |
| --- | --- |
| Give every node's incarnation to every node in the survey | 27 kB more in each of 3,000 requests, and it misses the member that is behind |
| Report a loss only if two surveys agree | It is a guess at how long catching up takes, and a node with 5,000 seats on a busy machine takes long |
| Ask about a sample of the seemingly lost cells | A real loss could hide among false ones |
| **Ask the members of each, with the search that `recover` uses** | Chosen. It costs nothing unless a cell is in doubt. After 32 true losses on a node the rest are believed, so a real disaster is still counted quickly |

Real nodes then showed a milder form: "1 cell cannot commit" with all nine up. A member that has missed only some renewals finds too few proven seats, and status may advise a vouch.
That happened in 5 of 12 seeds, and in none once such cells were checked in the same way. Cells that merely wait for silent nodes are not checked, so an outage costs nothing more.

The catalog was earlier asked about only the first 32 cells, so a node that had missed 33 deletions reported a loss. Now only true losses count toward that limit.

## What pages

Every refused request made `status` unhealthy and paged at once. The harm that the page is for is a client that can do nothing.

| refused | now | why |
| --- | --- | --- |
| An expired, revoked or unknown credential, cluster file or server's token | A lockout. It pages once it has gone on for 4 minutes | An idle client speaks at least every 45 s, so a real one goes on. One command with an old file does not |
| A forbidden request | A ticket after 30 minutes | Its sender can still fail over. Agents of 0.4.0 send one after each short cut, so every upgrade would have paged |
| A monitor's or an operator's token | The same | Its holder is told why, and no failover depends on it. The page also stops asking once its token is refused |

A token under a retired key has only its claimed role to go by. A forbidden promote is no longer counted as unanswered, which paged too.

## A barred server

| option | why not, or why |
| --- | --- |
| The agent follows the roster's settings | 40,000 agents would fetch every node's version and standings, for one bit each |
| Members refuse a barred server's reads | It must read to learn that it was dropped |
| **After its read, the probe asks one member** | Chosen. One more small request, which also finds a server that was removed or misspelt. A node of 0.4.0 gives no answer, and the server then counts as ready |

A bar is an operator's own act, so it makes a ticket after a day and no page.

## Causes against interfaces

On seven real nodes, each cause was tried with a promote, a keyed put, a list and a watch, and over gRPC with a promote. The first row was tried with the command and the agent, and rests on tests for the others.

| cause | Java | command | agent | a node's gateway |
| --- | --- | --- | --- | --- |
| another server is named | `FORBIDDEN` | forbidden | 403 | 403 |
| expired, revoked | named | named | 401, named | 401, named in the message |
| unknown key | `KEY_UNKNOWN` | named, with the nodes | 401, named | 401, named in the message |
| the gateway's own key is refused | | | | 503 `key_unknown` |
| the gateway has heard no peer | | | | 503, and says why |
| barred | refused, with the record | the same | the same; not ready | the same |
| no such volume | named | named | 404; a keyed put is `unknown` | 404 |
| no majority | named | named | 503; a keyed put is `unknown` | the same |

It found four wrong answers, which are mended. A keyed put at a revoked agent blamed an outage if it joined a poll of the clock whose refusals had already come.
A Java `create` under a retired key blamed the catalog. An agent told its caller to try another node. And a node whose key was retired was still ready.
Two earlier ones are mended too: such a node answered 401, as if the caller's token were bad, and a Java `bar` with a server's credential ended as unknown.

An `attach` of a barred server went on saying `no_such_server`, until it got [a reason of its own](bars.md#saying-that-it-is-barred).
