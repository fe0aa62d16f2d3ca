# Five until renewed

## The problem

In 0.4.0 a rebooted disk counted in full once its witnesses confirmed it. The witnesses that answer can be exactly the three members that
missed its last vote. One disk that was rolled back then gave an epoch two primaries on real nodes. So did a vote that waited in a paused
client's socket while the disk was restored. [reboots.md](reboots.md#what-cannot-be-had) knew that a power cut with three members lost looks the same, and chose to commit.
That was the wrong default. [The manual](../docs/disks.md) has the rule that replaced it.

## Options

| option | outcome |
| --- | --- |
| A device's serial, a VM generation id, or a tick on a second device | Each misses a disk that is rolled back in place, or the last half second |
| Need five until the seat has caught up from four partners | It gives the quorum of four back in seconds, but is safe only with five more conditions, on replies, partners, open swaps and floors. Not built |
| Need five until the seat is renewed | Chosen. The quorum rule for it existed, and clients of 0.4.0 know it. The price is one swap for each cell after every reboot |
| The standing vouch | Built, and off by default. It gives 0.4.0's availability with four members, and `olddisk.pml` shows its wrong answer with one restored disk |

The standing vouch is applied when a standing is read, and not stored with the seats, so taking it back works at once. It takes the same path
to a renewal as the default. Only a clean reboot could have skipped that, which was not worth a second path.

### An old disk's copy of the vouch

The manual first only warned against restoring an image from the time of a standing vouch. The independent check restored one after the vouch was off, cut that node off
from the others, and got two primaries under the default setting.

| the node believes its copy | outcome |
| --- | --- |
| Once its roster has been level with one peer's, as for tokens | That peer may have missed the change, or have been rolled back with the same machine. `OldDiskTest` has a case with two peers that missed it |
| Only after a fresh word from the operator | That is the vouch that is not standing |
| Once it has been level with three peers on other machines | Chosen. It costs no message, since a node's heartbeats go to three others, and a cell with four members has three peers |

If three nodes miss the change, they and one old disk look exactly like four members under the vouch. No node can tell, so `--standing off` then reports no success.

## What went, and what had to stay

The note of a clean stop is gone, and so is the difference between a confirmed disk and an unwitnessed one. I expected to delete three more things.

| part | why it stays |
| --- | --- |
| Catching up at a start, and hearsay | A quorum of five allows for one old disk. Two that lost their last half second, as with a write cache that lies, were safe in 0.4.0 if they reached a holder. `OldDiskTest` has the case |
| The limit on a reply's age | One old disk does not need it. Two do, and so does one on a node of 0.4.0 during an upgrade |
| Witnesses | Without them, two old disks and three members that missed the write make a quorum of five |

## Why a good disk took 23 s

A soak had shown that once. To find the cause, one of 15 real nodes with 20,000 volumes was rebooted on 3 cores, with the steps of its start timed.
"Busy" adds 24 busy loops on those cores. Each figure is one run, and the first column counts from when the node listened, the others from a little before.

| case | 0.4.0: first vote | now: first vote, and start of renewal | now: end of catching up |
| --- | ---: | ---: | ---: |
| calm | 0.4 s | 0.2 s | 0.8 s |
| busy | 46 s | 6.5 s | 27 s |
| busy, and another node wiped | 42 s, 21 s | 5.1 s, 5.8 s | 30 s, 35 s |

The witnesses answer at once. The time goes into catching up, which asks six partners about every cell, in a JVM that has compiled nothing yet. 0.4.0 cast no vote until
that ended. But a suspect seat is safe whatever its disk lacks, and one suspect needs the same five answers as one unwitnessed seat. So the seat now votes as a suspect meanwhile, and its
renewal does not wait. Only a cell with several rebooted members still waits for their catching up, which is no cheaper than it was.

## A zone's power cut

Of 16 real nodes on 3 cores, a zone of 10 with 10,000 volumes was killed and lost its marks. Each row is one run.

| returned | standing vouch | the last listened after | all had their finding after | then |
| --- | --- | ---: | ---: | --- |
| 8 | off | 4.5 s | 6.8 s | Every cell could commit |
| 5 | off | 3.6 s | 6.0 s | `vouch zone:a` freed the 3,748 cells with four members. The 4,997 with fewer waited for nodes |
| 7 | on | 6.1 s | 8.7 s | Every cell could commit |

`RebootTest` reruns the earlier stories on simulated nodes: staggered shutdowns, the network going first, a rack's death after the cut, and a start with no mark.

## Wrong guesses

- **Beginning the new incarnation at the start.** It would have made the skipping of serials needless. But a renewed seat needs ticks, and a tick moves the end that the witnesses are asked about.
  A second power cut 850 to 950 ms after the boot then left seats suspect for good. The renewal now begins once the witnesses have spoken, or cannot.
- **That an incarnation with no known seat can be dropped.** 0.4.0 did so at the next reboot, though a swap might have been decided with seats that it had only offered. Now that one swap renews all seven
  members after every power cut, a second cut could have voided a whole cell. It is dropped only if it has answered no offer.
- **That random faults would find the old bug.** With the rule removed, 200 simulated runs with 136 hidden rollbacks and clones gave no wrong answer. Faults overlapped, and callers carried the lost state to the members that lacked it.
  A scripted ending with random timing, and a caller that missed the write, gave one in 9 of 60 runs. With the rule, 500 runs gave none.

## Noticing a restore from files

The note of 0.4.0 named its own inode and birth time, and was renewed each minute. Java before 17.0.11 reads no birth time, and ext4 gave the note the same two inodes in turn. A restore over the
existing files within the minute changed nothing at all.

| option | outcome |
| --- | --- |
| The change time alone | It sees every restore, but also the `chown` with which containers start. A power cut would then need an operator. It serves only where there is no birth time |
| Renew the note with every tick | Two more syncs each half second, beside the votes' own. An empty note needs none, so its stamp went into its modification time |
| A note that is a link | `cp -a` and `tar` cannot write into a link, and make a new one. So they are seen with no window at all |
| The link alone | Tools that copy only regular files would never be seen. So there are two notes |

I thought that this left only a backup from the last half second. The independent check then restored seven folders with `rsync -rc --delete`, from a backup of any age,
and got two primaries. That tool skips links, and an empty file never differs.

| option | outcome |
| --- | --- |
| A counter in the note's name | A backup of a running node lists the note, copies the log, and finds the note gone. Restored without `--delete`, it leaves the node's own note standing |
| Contents that differ | ext4 writes out a file's data when it is renamed over another. That is two more writes a second, and a stall there spoils the change time |
| A length that differs, all of it a hole | Chosen. It lives in the inode with the times, and shows to tools that compare sizes too |

A backup from just before a crash still has the same notes as the folder, so the log's files have to tell. A tool that replaces one changes its inode, which `store.inodes` shows.
A tool that sets its time back leaves a change time that is later than both that time and the note's, where a `chown -R` would have changed the note too. No power cut does either.

What is left is such a backup, with a tool that skips the notes, writes in place and sets no times. Its only trace is a log that was written long after the notes.
A power cut can leave that too, after a pause or on a file system that syncs one file alone. To tell them apart, each vote would have to sync a new note.
