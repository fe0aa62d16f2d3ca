# A node's folder, and what its machine remembers

None of these options was timed.

## Writing to one folder

| option | verdict |
| --- | --- |
| Check the path's inode before each write | A mount can follow the check |
| Java's `SecureDirectoryStream` | It makes no folders or links, and gives no change times |
| A descriptor, used as `/proc/self/fd/N/.` | Chosen. All code that takes a path works unchanged |

A closed handle keeps its number, pointed at `/dev/null`, so that a late thread cannot reach the next folder to get that number. Messages have the folder's name put back in.
A node exits when another folder has its path, so that a service manager starts it on that folder. It does not if its own was deleted, since its memory is then the only copy.

## Telling a missing disk behind a bind

Device numbers can change at a reboot, and a file system's id would refuse every replaced disk. The folder that a mount shows is `/` for both the old disk and a new one, and the mount point's own path for a missing one.

## When an earlier log is outdated

The first idea was to refuse it once the later log holds any seat. But four empty nodes in a larger cluster refill some cells while others are lost, and then the earlier logs are what saves those.
So the later log counts only once no refill is owed. An earlier disk that returns to the same mount point is not refused, as the later disk may be dead.
