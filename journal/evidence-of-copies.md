# A copy is whole only on evidence

Release 0.7.0 saved one flag, `whole`, and believed it. Testers, which were models, found ten ways to make that flag wrong or to lose the copy that deserved it. [The manual](../docs/copies.md) has today's rule. This page has the choices.

## The cell remembers who served

A primary puts `last-served` before it serves in an epoch. `testing/model/supervisor.pml` has the rule and these simpler ones, all of which it breaks.

| design | what Spin finds |
| --- | --- |
| mark a copy only when it is attached (`PUT_AT_ATTACH`) | An attach by hand loses writes |
| serve while the put is under way (`PUT_LATER`) | The same |
| trust a link that is still sealed (`KEEPS_LINK`) | The same |
| no key, and distrust every skipped epoch (`NO_GAPS`) | Good copies are stranded |
| only the epoch in the key (`NO_MIRROR_IN_KEY`) | The same |
| let any deposed copy return if the key is old (`TRUSTS_OLD_AGENTS`) | Writes are lost beside an agent of 0.7.0, which puts no key |

The put has a failover's priority, so nodes that are short of room take it too. Hosts wait for one more write to the cell at each failover, switchover and move.
In one run of `conform` on 5 busy cores, with the gate for hosts in place too, they waited 2.1 to 2.7 s for a lost primary, up to 1.5 s for a lost secondary, and 0.6 s in a switchover. Release 0.7.0 was measured at up to 2.7, 1.4 and 0.5 s. So the put is within one run's noise.

**Room.** The cell could have left the key out of its limit. But callers of every release work out a write's effect themselves, and would then disagree. So the value has a fixed width, and holds its own room from the first opening.
A volume whose keys were full before that falls back on `NO_GAPS`, which is safe and costs a full copying at each switchover. Refusing to serve it would have made an upgrade an outage.

**The guard** against ordinary writes is in `Request.of`, for the same reason. A caller of 0.7.0 passes it. So `last-served` repeats the first epoch, and a spoiled `first-epoch` does no harm.

## Two copies compare counts

No record can expose an image of the present epoch.

| design | why not |
| --- | --- |
| a count that is synced with each write | It is exact, but doubles each write's syncs, and every driver would have to do it |
| the images' times of change | They come from two clocks, and `fdatasync` does not save them |
| one count for the pair, and the higher one wins | Two good copies often differ by one, so it proves nothing, and could not justify keeping blocks |
| one count for each server | It misses a single volume's folder that is put back |

So each copy has its own count, and tells it only once it is synced. Hearing more than the disk holds is then proof. A busy volume costs each of its disks up to eight small synced files a second, on two threads for all volumes, and an idle one costs none.
A secondary that has restarted now waits 8 s and not 2 s, so that the two can meet.

The first version stopped there, so an image that started while its peer was off still served, and so did an only copy. Now the primary also puts both counts into `last-served`.

| design | why not |
| --- | --- |
| never promote after a restart without hearing the peer | It does nothing for an only copy. It was [added later](bugs/image-after-last-count.md), as the key can be behind |
| a put every 20 s for each busy volume | It is slow for a server with one volume, and its load grows with the volumes |
| a put before each write is acknowledged | It is exact, but hosts would stop with Tidepool |

So a server's volumes take turns at two puts a second, with no failover's priority. Only [a write that ends a quiet time](bugs/quiet-volumes-image-passes.md) waits for one. They only ever take `whole` away.

No evidence exists against an image that is newer than the last count that anyone heard. If only the peer has heard more, and is off, the image waits. An operator may have it serve all the same. The key then keeps the count from which the volume went on, so the newer copy keeps its blocks when it returns. It saves that verdict, as the volume's next failover overwrites the key.

## Former blocks stay until the new ones are whole

The first plan was to rename the former folder aside. That needs a way back after each failed copying, and hides the good blocks from `claims` and the operator. Receiving in a subfolder needs no way back.
The driver holds its files open when they are moved into place, so the subfolder becomes a link to its parent until the next fence. A new order for drivers would have been simpler, but would have protected none that exist.

The simulation caught two mistakes in the first version. A recruit that stopped cleanly between the seal and the move kept its twin's ticket beside its former blocks. And a primary with one failed save gave a volume back after it had served.

## The operator's word

`trust-copy` puts the word in `last-served` first, and then attaches and promotes. In the other order, a living primary promotes itself in between. A word for an empty server erases nothing, so it can be replaced by another.
