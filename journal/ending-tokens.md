# Ending tokens and credentials

0.6.0 listed three gaps that had a fix: an operator's or monitor's token could not be revoked, an expired credential worked again
after a week of clocks that were set back, and a node on loopback took tokens over plain HTTP. Each had an expected failure.

## Revoking an operator's or monitor's token

Servers already had generations in the roster, so the other roles use them under a name with the role and a tab in front.
No name may hold a tab, so revoking the operator `s1` cannot end the server `s1`. The question was who judges.

| option | cost | |
| --- | --- | --- |
| Ask a cell's majority at each call, as for a server | A round trip for each call. A monitor could not read the metrics of a node that is cut off, which is when they matter | No |
| Each node judges by its own roster, and the command fails until every node has saved the entry | A dead node makes the command exit with 4 until it is removed | **Chosen** |

A node on an empty disk, or one from before the revocation, knows nothing of it at first. We guessed that this was harmless, since such a node reaches no quorum either.
A model's independent check showed otherwise on seven real nodes: the request waited in the node until the network came up, and the revoked token then deleted a volume.
Now a node that has not yet compared its roster with three others puts an operator's token to a majority, as it always does a server's. Later calls cost no round trip.
Answering 503 until one node is heard would have been shorter, but that node may share the machine and its old disk. Monitoring is still judged locally, so that a node that is cut off shows its status.

`token operator` must now ask the nodes for the generation. With no node running it waits 10 s and gives generation 0, which any revocation ends.

## An expired credential stays expired

[The bug's page](bugs/stolen-credential-lives-on.md) argued that no rule could do this. Clocks that were set back look the same as fast clocks that
were set right, and those must not lock servers out. The argument had a gap: it assumed that a good credential must be able to expire on any date.

| option | what goes wrong | |
| --- | --- | --- |
| Never forget the dates that have gone by, and go on counting | After fast clocks are set right, the span grows ahead of the true date for good. Once new credentials expire inside it, every renewal is dead | No |
| Put the time of issue in the credential | The 16 bytes of claims are full, and released agents could not carry a new form | No |
| After a week, close the span and keep it. A renewal that would end inside a closed span ends just after it | Such a renewal lasts longer than asked. A credential or token that is issued by hand with its end inside the span is refused from the first | **Chosen** |

A closed span is dropped once all keys of its time are retired, as nothing that expired in it can be verified any more. So rotating the key is the way out.
One assertion changed. It asked that a date which fast clocks had passed be good again after a week. It now asks that renewals avoid that date, and that a new key frees it.

## Plain HTTP

Making `STRICT` the only mode would have deleted about 20 lines. But a caller of 0.6.0 would have seen only a closed connection, and probes over plain
loopback, which carry no secret, would have broken for no gain. So loopback still answers in the clear, and refuses every token with a 401 that names the remedy.
