# Where the documents of 0.7.0 contradicted each other

A model listed the promises of 0.7.0, and found 34 places where two documents, or a document and the brief, disagreed. Another model checked each against the code.
The rule was to make the product keep the stronger promise, and to correct the text only for a slip or a promise that cannot be kept.

## The product changed

| the two statements | what happened |
| --- | --- |
| A barred server is granted nothing; it can get a copy beside clones and old disks (two places) | [Members ask their own cell](bars-by-cell.md) |
| A reader only reads; its credential writes every supervised volume | The key `writers` names who may write |
| `init` is safe to run again; it forgets `--for-restore` | It remembers the option |
| Exit code 3 means no change; `vouch` gives it after vouching for some nodes | [It exits with 5](bugs/partial-vouch-is-called-no-change.md) |

## Slips

| the two statements | which holds |
| --- | --- |
| A failover waits for no timeout or look-up; it can wait for spared members or the catalog | The second. The README now speaks only of elections, handshakes and moved cells |
| An attach of an unknown server is refused; it is not applied | Not applied, since the server may have been added beyond a cut |
| A create is always safe to repeat; a deleted name needs a key (two places) | A repeat never harms a volume that exists. Only a key keeps a late create from following a deletion |
| A credential costs no availability; it can cost round trips | Both, and the page now says so |
| A server lists volumes; only its own | Only its own |
| Bar a wiped server; just start it | The first is for servers that keep the rule themselves, and the second for supervisors |
| No answer rests on a clock; leases and `delete --force` do (two places) | The promises and the assumptions now name both |
| A retry gets the first answer; an attach's repeat is refused | The promise is about retries with a key |
| A promote passes earlier writes; it stays behind them | It stays behind, but for an attach that looks up its server or a deferred request |
| A client never passes on an older record; the alarm misses some | It covers the volumes that the client holds |
| `follow` beats every 5 s; every 5 to 10 s. Every operation ends by its timeout; `createAll` does not | The second of each |
| A rollout tests each node; it skips the test, and `--slack` is only in the help | The help and the runbook now have both |
| `/readyz` needs seats that count in full; it also waits for their renewal | The second |
| A copied folder does not vote; it votes as a suspect | It votes only if its witnesses confirm it |
| `play` needs a minute; half a minute. Retries last 10 s; `--retry-seconds` | The help |

## Promises that cannot both be kept

**Any majority commits; a rebooted member needs a fifth** (two places). Take four members, one of which has rebooted, and three that are dead. In one history its disk is true. In another it is an image from before a write that only it and the three dead ones voted for.
The four hold the same bytes in both. So either they wait in the first, or they lose a confirmed write in the second. A wrong answer counts for more than a wait. The standing vouch makes the other choice, and the wait stays a known issue.

**Any rack's outage is waited for; two dead nodes are replaced within 15 s.** A rack of two nodes that falls silent looks like two deaths. The sizing page now asks for three nodes in a rack.

**Checked** by a model that wrote none of it. Both arguments hold. An image can be from after the last tick that a living member heard, so no witness helps the first, and a quorum of five would stop every bare majority.
In the second, one history must get both answers, so no detector helps. But the first of the slips above is a promise that the product does not keep, so its two cases are known issues again.

## No contradiction

| the two statements | why both hold |
| --- | --- |
| One node's failure stops under 1% of the volumes; a full member stops the growth of its volumes | At the brief's size a node has seats of 0.25% of the volumes, and those still commit all but growth |
| 5,000 seats are replaced in 10 s; in a storm the metric showed up to 10.5 s | The promise needs spare CPU, and repair gives way to a storm. The swaps themselves ended within 9.6 s |
| `repair stop` stops all moves; a refilled cell is renewed for a caller of 0.6.0 | The seats stay on the same nodes, and such callers are no longer supported |

## Bugs

These were bugs, and each has a page of its own or a row in the [known issues](../docs/known-issues.md):

- Overload is refused with a hint, and never stops a failover; some requests are served late or not at all (two places).
- One slow machine stops no volume; with seven nodes it fails a `create`.
- Promotes go on at a full node; one that is far over its heap holds them up.
- A gateway hears of every revocation; there are narrow exceptions.
- `evacuate` waits until no volume names a server; it does not wait for a copy that is still arriving.
