# Agents renew their own credentials, and keep what works

## The problem

A fleet's 40,000 credentials were issued together, so they expired together, and each server then could not fail over. The only cure was a job
that issued and copied 40,000 files. That job was itself a hazard: a running agent took whatever was put in its file, such as another server's
credential. And an operator saw only that *some* credential would expire, or that *some* credential held up `keys retire`.

[Server credentials](server-credentials.md) had rejected self-renewal, because a stolen credential would never end and would outlive the rotation of a leaked key.

## What a renewal may change

| option | why not, or why |
| --- | --- |
| A new expiry under the active key | Rotation would need no new files. But whoever has the old cluster key can make any credential, and would trade it for one under the new key |
| A new expiry, with the generation from the node's roster | A node that has yet to hear of a revocation could not be told from one that has |
| **A new expiry, with the same key and generation** | Chosen. `credential revoke` and `keys retire` end every descendant, also one from a node that was behind. Nodes store nothing |

The price is that expiry no longer ends a stolen credential that its thief keeps using. It never did so in time: the manual's own example lasts 90 days.
A rotation still needs new files, so issuing had to become quick.

The request carries the credential's secret, inside a packet that is sealed under it. With only a key id, a caller could name a key that its credential was not from.

The node decides when a renewal is due, so the server's clock plays no part. At first it renewed any server's credential for 30 days.
A reader of the manual showed what that meant: one that was issued for three minutes had 30 days a second after its agent started, and the upgrade broke 0.4.0's promise that a stolen one ends.

| where the leave to renew is kept | why not, or why |
| --- | --- |
| The spare bit of the claims | It has no room for a life, and a client of 0.4.0 sets it when it reads the file |
| A setting for each server in the roster | It would take 40,000 entries, and make that server's older credentials renewable too |
| **A signed line in the credential's file** | Chosen. It names the life and is bound to the claims, and 0.4.0 ignores it. Packets and nodes carry nothing more |

It is given by default from 30 days on. Half of that is well outside the week's notice, and whoever picks a shorter life probably means it.

The renewed credential goes into the data folder, since the unit and a Kubernetes secret both make the given file read-only.

## Which credential to use

The first guess was a rule on the file alone: the same server, and a later expiry. That takes an edited file, or one under a retired key, and refuses a
short one under a new key. Only a node knows. So a client asks under the new credential as a party of its own, and changes over when a node answers.
It keeps the other as a spare, and tries that whenever the one in use is refused. No request waits for any of this.

Addresses had the same fault. A restarted agent believed its credential's seeds over the newer addresses that it had saved. Believing the saved ones
fails the other way, when all nodes move while the agent is down. So they take turns, the saved one first, as at a node.

## Who holds what

| where a node notes a credential | why not, or why |
| --- | --- |
| At every request | A map's update on the path to a grant |
| In a new check-in message | It would miss the clients of 0.4.0, which are the likeliest to have an old key |
| **At requests for the control plane** | Chosen. Every client fetches the list of nodes at least every 45 s, and a vote costs one comparison |

## Issuing

Each file cost two syncs and a trip to the command's loop, one after the other. The folder is now synced once, and 64 threads sync the files together.
For 40,000 servers on 3 cores of a busy machine with ext4, 0.4.0 took 39.7 s, between two runs of 9.5 and 8.4 s. A script that wrote as many files with no sync at all
took 7 s there, so leaving the syncs out would gain little.
