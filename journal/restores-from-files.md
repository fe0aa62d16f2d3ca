# Noticing a restore from files

## The notes

The note of 0.4.0 named its own inode and birth time, and was renewed each minute. Java before 17.0.11 reads no birth time, and ext4 gave the note the same two inodes in turn. A restore over the
existing files within the minute changed nothing at all.

| option | outcome |
| --- | --- |
| The change time alone | It sees every restore, but also the `chown` with which containers start. A power cut would then need an operator. At first it served only where there is no birth time, and [now everywhere](#a-chown-is-no-longer-excused) |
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

## A tool that writes in place and sets no times

That left such a backup with `rsync -rc --inplace`. I had thought that only a synced note for each vote could tell it from a power cut.
On seven real nodes with XFS, a backup, a promote, a power cut and that restore gave epoch 2 to both copies.

| option | outcome |
| --- | --- |
| A segment must not be much newer than the notes | Btrfs syncs one file alone, so after a true power cut its notes can be 30 s behind |
| The time in a row of the log | It is taken on the loop, well before the write. Spares have no rows, and a spare that went back to zeros can be the only file that differs |
| A stamp behind each write, in the same system call | Chosen. The next write replaces it, and every release takes it for unused space |
| The stamp alone, with 200 ms to spare | A write that was in flight can leave its time without its bytes, half a second or a whole pause after the last stamp. One promote puts seven nodes in that state at once |
| The stamp or the notes must explain the time | Chosen. A file system that saves times without data also has the notes, which are renewed as a pause ends |
| Sync a note before the first write after a pause | An extra sync for a vote |
| Rename a note for each sync, or keep the time in an attribute of the segment | Not built. A backup would fail on the name that vanished, and a changed inode makes XFS flush its journal at each sync |

Allowing for the notes makes this blind for 0.7 s after the last of them. No power cut and restore is that fast, but a kill and a restore are. They lose no unsynced
metadata, so a second check covers them with no clock: after each sync, the log's position becomes the modification time of `store.id`. A tool that compares contents leaves it ahead of the log,
and a power cut can only leave it behind. At first it was set after the replies, with no sync.

My first version excused 0.4.0's writes by the time of its note. But when 0.4.0 refused a folder at level 3, it had already written into a stamped spare, and left no note.
All seven real nodes were then taken for copies. So a stamp now counts only beside the header that it was written with, which needs no rule for 0.4.0.

Stamps do not go back with the clock. Otherwise a step back and a power cut could leave a file's time from before the step beside a stamp from after it.
A lone node that is still taken for a copy needs no operator: witnesses whose folders are not copies confirm it, or repair replaces its seats.

One store on ext4 synced 8,000 small changes one after the other, five times in turn with each build, on a machine at a load of 60. The median sync took 377 to 406 µs before, and 386 to 414 µs now.

## What was seen

Seven real nodes each had a loop device. They were paused, backed up and synced, and then granted a promote. A power cut kept only what the device held, which always had the backup's notes. Each row is one run.

| file system | then | taken for copies | the other copy's promote |
| --- | --- | ---: | --- |
| XFS, before this change | power cut, `rsync -rc --inplace` | 0 | **granted** |
| XFS; Btrfs | the same | 7 | no majority |
| ext4 | the same with `--delete`, and `chown -R` | 7 | no majority |
| ext4 | kill, `rsync -rc --inplace` | 7 | no majority |
| XFS | power cut, `rsync -ac --inplace` | 7 | no majority |
| XFS | kill, `rsync -ac --inplace`, `chown -R` | 7 | no majority |
| XFS; Btrfs; ext4 with `chown -R` | 3 s more of the pause, power cut, no restore | 0 | refused as stale |
| XFS | power cut, `rsync -ac --inplace`, `chown -R` | 0 | **granted** |

## A chown is no longer excused

In the last row the tool puts back every byte and every modification time, in the same inodes, and the `chown` replaces every change time. The folder is then the same as
after a power cut at the moment of the backup and a container's `chown`, which we had excused.
It takes a backup from the same half second as the last notes that reached the disk.

| option | outcome |
| --- | --- |
| Each vote syncs something that no tool can put back, such as a new inode | A slower failover, for the sake of a container's habit |
| Leave it under "Limits" | A wrong answer with the default settings |
| Any change time that the node cannot account for makes a copy | Chosen. It already did on a Java without birth times, so one rule serves all |

Birth times are now read only for the note of 0.4.0, which has nothing else, so an upgrade makes no copy. Our Kubernetes manifest changes the owner of folders alone, whose times are not read.

The price falls on containers that begin with `chown -R`. We expected only a whole cluster to wait. But a copy that its witnesses confirm is still a suspect, as its original may run.
In the simulator (`RebootTest`, 54 nodes) a node, a rack, and one zone of three commit within 2.5 s and are renewed with no operator. So does a rack of a one-zone cluster, whose witnesses are in other racks.
A zone's cells need all seven members back, though, and a zone that lost its network before its power has no witness of its last ticks. Both wait for a vouch.

## A clock that was set back

A segment counted as backdated only if its change time was later than both its modification time and the notes, so an earlier clock hid it. Now the two times must merely differ, as a node's write makes them equal.
The order had also excused a `chown` from before the node's last run. Instead a running node sets such a file's times anew.

The stamps cannot be compared for difference: a sync does not save a file's times, so a true power cut leaves them earlier than the stamp. A tool that sets no times, under a clock that was set back, leaves the same.
Only the position can then show it, so that is [now synced before the replies](bugs/restore-under-slow-clock.md).

`testing/kernel/disks` ran both sides on seven real nodes, with kills and deleted marks for power cuts. A restore in place with its times and a `chown -R` left seven copies and no majority.
A `chown -R` alone needed no operator with the marks or on one rack, and on all seven the command that `status` printed.
