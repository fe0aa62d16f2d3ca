# Harm that the manual of 0.8.0 only warned of

## The problem

A model read the manual of 0.8.0, and listed each warning that hides a leak, a loss or a wrong result under default settings. This page has the rows about the store.
Each was then staged on real processes of 0.8.0, unless its row says otherwise. The scripts are in `testing/faults`.

| harm | what 0.8.0 did | now |
| --- | --- | --- |
| [Backups are not encrypted](#backups) | `grep` found a volume's value in one (`defaults/backup-shows-keys`) | Ended |
| [Java ignores the authority's limits](#the-certificate-authority) | Java took a certificate for `bank.example`, signed with a node's file (`defaults/java-trusts-forged-site`) | Ended for new clusters. Older ones take one step |
| [A stolen credential renews for ever](#renewals) | One of 400 days still worked on day 1,000 (`defaults/credential-renews-for-ever`) | Bounded to a year past its first expiry |
| [Nettle before 3.8](#nettle) | Commands ran on 3.6, whose use of memory depends on the key | Refused |
| [A late `create`](#a-late-create) | After 2,000 deletions in its shard, it brought a deleted volume back (`defaults/late-create-after-fold`) | Ended |
| [Health watches](#health-watches) | After one caller's 2,048, another got `UNIMPLEMENTED` from a node that was not serving (`defaults/health-watches-hide-sick-node`) | Ended |
| [`follow` in a rack with no node](#a-rack-with-no-node) | In simulation only: it was `current` and lacked volumes | The hour is now 10 s for each 64 nodes |
| [Coarse file times](#coarse-file-times) | A node voted without a promote that it had confirmed (`disks/coarse-times-hide-restore`) | Refused |
| [One machine has a majority](#a-majority-on-one-machine) | `status` exited with 0 for 65 such cells (`defaults/one-machine-majority-is-healthy`) | It exits with 5, from three machines on |
| [A client with no locations file](#the-locations-file) | With real nodes in one JVM: after a restart it passed on a rolled-back record | It has one by default |
| [Tokens on paused, cloned or old nodes](#tokens) | An expired one got 11 of 40 promotes (`guards/paused-half-takes-expired-token`). The other three cases have only their Java tests | No cure |
| [A new cluster grants old epochs](#harm-with-no-cure) | It granted epoch 2 of a name again (`defaults/no-cure`) | No cure, while first epochs are 1 |
| [A wiped server's promote](#harm-with-no-cure) | Granted (`defaults/no-cure`) | No cure in the store |
| [A resume from a memory snapshot](#harm-with-no-cure) | Not staged, for lack of a hypervisor | No cure without the counter |
| [Two nodes on disk snapshots](#harm-with-no-cure) | Epoch 2 got two primaries (`disks/two-old-disks`) | No cure |
| [A restore revives or repeats](#harm-with-no-cure) | A deleted volume came back (`defaults/no-cure`). Slow clocks were not staged | No cure |
| [Disks die faster than repair](#harm-with-no-cure) | Four wipes at once ended a cell (`defaults/no-cure`) | No cure |

The list had two more rows, which belong to the design of leaders: a server that acts in its peer's name, and a refused retry that reads newer values.

## Backups

The hard part is the key. A backup that nobody can open is worse than one that leaks.

| option | verdict |
| --- | --- |
| A public key that the operator gives to `backup` | It is off until someone sets it up. Requiring it stops every daily timer at the upgrade |
| A key pair that `init` makes | Its private half is used only in a disaster, so nobody would notice its loss before one |
| The cluster's key | The machine that takes backups must not have it |
| **A secret of the credential that takes the backup** | Chosen. The cluster file derives it again, also from a retired key. Both can read every volume anyway |

Timers and restores into the same cluster go on unchanged. A restore into a new cluster needs the old file, which every node and operator had, or the credential, which lies beside the backups.
The price is real: whoever keeps only backups off site, and loses all else, has lost them too. So each backup's output says so, and it is an upgrade step.

The first version forgot `down --erase`, which deleted the cluster file. The tests that restore into a new cluster showed it. That command now renames the file, and `restore` finds it.

With 40,201 volumes on four busy cores, two backups took 2.9 and 2.6 s, against 2.8 and 2.4 s in the clear. Checking one took 0.1 s longer.

The cipher is Tink's streaming AES-GCM, which also exposes a file that is cut short. Sealing each frame with the JDK would have saved 3 MB of jar, but is a construction of our own, and shows each volume's size.

## The certificate authority

Java checks the name constraints of every certificate in a chain but the one that it trusts.

| option | verdict |
| --- | --- |
| Ship a trust store | It helps only callers that trust nothing else, which `cluster.crt` allowed already |
| Give nodes only their own certificates | Each new node or address would need the operator's key |
| **A root above the nodes' authority** | Chosen. The constraints are then in the chain. Java refused both a forged alternative name and a forged common name |

An older cluster's callers trust the nodes' key itself, and only a new file changes that. `authority --new-root` certifies the same key and name under a root, so the old file stays good until it is replaced.
On a real cluster that 0.8.0 had founded, curl and Java took a restarted node by either file. It is not automatic, because a caller with the new file refuses nodes that have not restarted.

For Java, narrowing the names does not bind a thief who kept the wider certificate. A new root does.

## Renewals

A thief has all that the server has, so no node can tell their renewals apart.

| option | verdict |
| --- | --- |
| End both chains when one is renewed twice | Nodes would keep state for 40,000 servers. A lost reply or a restored agent would look like theft, and stop failovers |
| Bind a renewal to an address | Servers move, and stand behind NAT |
| **End renewals after a year** | Chosen. The operator hands out files once a year, with the same week's alert as for any expiry |

The date goes into the permit at the first renewal, and not at issue, so credentials of 0.8.0 get it too. It is set only from level 7, since a node of 0.8.0 refuses such a permit.
It rides in the signature's bytes, and an agent of 0.8.0 carried it through the script unread. The last renewal is not cut short at the date, because that date may be one that nodes have seen pass.

## Nettle

`experiments/safe-defaults/nettle-timing.py` has Valgrind count the branches and addresses that depend on the key, for one key and 64 bytes.

| Nettle | uses | places |
| --- | ---: | ---: |
| 3.6, from conda-forge | 1,155 | 90 |
| 3.8.1 and 3.9.1, from conda-forge | 40 | 4 |
| Debian's 3.8.1 | 40 | 4 |
| The same, told that the processor lacks PCLMUL | 195 | 18 |

So 3.8 is much better, and not clean. Forty is the number of look-ups in the key schedule of AES-128, and the count suggests that those remain. No key was actually recovered from any version.
Falling back to the JDK's cipher would keep old systems running, but it is a second path through the hottest code, and uses tables too until it is compiled. So Ubuntu 22.04 and Red Hat 8 now need a newer library beside their own.

## A late `create`

[Folding](folding.md#a-late-create-with-no-key) compared the request's age with that of the last folded deletion. A gateway knows only when the request reached it.

| option | verdict |
| --- | --- |
| Require a key always | It breaks the manual's first example, and every program whose shards never fold |
| Require one if the fold is younger than some delay | No delay is a bound |
| **Require one once the shard has folded** | Chosen. Just the requests that could do harm are refused |

Folding had rejected this, because such a program works for years and then gets 400. That is still so, and the upgrade step and the examples now say to send a key always.
Commands and Java clients date their own calls, and need none.

## Health watches

The proposed cure was to answer once with the true state. But by gRPC's design for health checks, a client whose watch ends takes the server for unhealthy, and asks again at once. One crowd would then have made a sound node flap for everyone.
A client needs one watch for each connection, and connections are bounded already. So each has its own, and only further ones share the 2,048. Past those, a watch gets the true state once.

## A rack with no node

A stream hears of new volumes from the 64 nodes nearest to its server. Placement gives those a seat only if the rack has nodes. The fault needs well over 64 nodes, which did not fit the machine as processes: with 100, about one cell in 1,300 misses all 64.
`FollowTest` has 200 nodes.

Saying `behind` for good would make such a stream useless, and a lease at every node of the zone costs 15 times as much on the full fleet. So the stream is `current` by recent lists, as it is when its feeds are silent.
On 2,800 nodes a new volume can still take 7 minutes to show. Those lists' cost was not measured.

## Coarse file times

A node keeps its synced position in a file's time, in microseconds, and ext4 with small inodes drops that. The first try showed no harm: another guard called the folder a copy.
The harm needed the crash and the restore to fall into the second of the folder's last note. With fine times the same steps give an old disk.

A node now looks at its folder's change time, which no tool can set. If that is round, it makes a file and looks again, since the root of a new file system has a round time too. The manual had always required fine times.

## A majority on one machine

`status` exits with 5 at once, and not only if it lasts, since a survey has no memory and is just as unhealthy while repair runs. With one or two machines every cell has the flaw, and nothing mends it. An exit code that is always 5 would hide all else, so those keep the advice alone.

## The locations file

| option | verdict |
| --- | --- |
| Warn at `open` | The alarm is still missed |
| Refuse to open | It breaks programs for the sake of an alarm |
| Take a refusal below the caller's epoch for a rollback | A mistyped epoch would page the operator |
| **A file in `~/.tidepool`** | Chosen, for a server's credential. Commands opt out |

A container whose home does not last gains nothing. If the home cannot be written, the client logs that.

## Tokens

The proposed cure was to refuse a token that other nodes do not confirm. In each of the four cases, the nodes hold exactly what they would after a plain cut or a death:

| case | the same as | what a refusal would cost there |
| --- | --- | --- |
| A paused node is cut off | A node that is cut off | Its metrics and status, during every cut |
| Old disks hear only each other | The first nodes back after a power cut | The same, in the worst outages |
| A paused machine has four seats | The other machine's death | Every failover by token |
| The originals of most nodes' clones | The larger side of a cut | Every call that names no volume |

The first two leak only monitoring pages. So all four stay [known issues](../docs/known-issues.md#security). Refusing only the page that explains a volume was weighed too, but an outage is when that page is wanted.

## Harm with no cure

- **A new cluster, or a second founding.** Its nodes know nothing of the old one, so a name's reuse looks like its first use. Only first epochs from the clock prevent it, and `init --for-restore` gives those. A new cluster's first epoch is to stay 1.
- **A wiped server's promote.** The store never sees a block. A wiped server that is given its credential again sends the same bytes as a sound one. The supervisor knows its own disk, and refuses.
- **A resume with no counter.** [The proof](bugs/resumed-node-forgets-votes.md) holds. Having `status` name virtual machines without the device would prevent nothing, and would name most nodes of a cloud for ever.
- **Two nodes on disk snapshots, and a restore that lacks every trace.** The nodes hold what a correct history could have left. [The assumptions](../docs/assumptions.md) have both.
- **Disks that die faster than repair.** Three disks cannot know what four decided. Faster healing only narrows the window.
