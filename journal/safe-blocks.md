# Safe defaults for supervised volumes

The manual of 0.8.0 had warnings that stood in for cures. A model found them by reading. Each was then played on real processes of 0.8.0, with QEMU, by a script in `testing/faults/outside`.

| script | on 0.8.0 | now |
| --- | --- | --- |
| `reader-reads-every-volume` | A credential that no key named read the blocks | The key `readers` |
| `any-user-writes-through-connect` | The user `nobody` overwrote a block | The kernel says who calls |
| `deleted-blocks-go-at-once` | No file had the blocks a second after `delete` | The trash |
| `unseen-image-destroys-good-copy` | No file had the acknowledged write | The trash |
| `evacuate-succeeds-for-dead-server` | It exited with 0 while the volume had one copy | It waits for second copies |
| `attach-by-hand-costs-secondary` | The volume lost its secondary | The command refuses |
| `change-of-size-does-nothing` | `ok`, and the disk stayed as it was | Refused |
| `restore-lets-former-host-in` | A host that had left `writers` read the volume | `restore` lists and asks |
| `guest-without-reconnect-gets-errors` | Writes failed at the first switchover | [The connection is held](held-connections.md) |
| `container-forgets-ports-volume` | The old guest wrote to the name's next volume | Still so by default |

## Who may use the port

| option | why not |
| --- | --- |
| Only a Unix socket | Every set-up would need a new address for each guest, and so a restart of the guest |
| A Unix socket as an option | The default would stay open |
| TLS with a key for each guest | Each guest would need a key file, and each block would be encrypted twice |
| **Ask the kernel who owns the other end** | Chosen. Guests of root or the same user go on unchanged, and others need one flag on `connect` |

For TCP that is a row of `/proc/net/tcp`. A socket that its process has closed is listed there as root's, with no inode. A caller could send a write and close at once, so such a row counts for nobody.
The Unix socket uses the same list of users, and not its mode, so there is one rule.

## The trash

**What goes there.** We wanted to keep only the copies that might be better than what replaces them. But the known bugs are just the cases in which the counts show nothing, so the receiver cannot tell. Every copy that is replaced or dropped is kept.

**How.** Hard links would have left the driver's orders as they were. But a crash between the link and the drop leaves two names for blocks that may be written again. So the folder is renamed, in one step, which the rule sees as a wiped disk. The rule and its model did not change.
The supervisor erases an entry itself. Sending the driver a late `drop` would make one that goes by the volume's name destroy the living copy.

**When room is short.** Either the trash or a new copy must give way.

| option | cost |
| --- | --- |
| The trash stays for its day | A few crashes on a half-full disk keep volumes on one copy for a day, and `delete` frees nothing. That is less safe than 0.8.0 |
| It stays for at least an hour | The same, for an hour |
| **The oldest entries go** | Chosen. On a full disk an entry may be gone in seconds, as it always was in 0.8.0 |

**Taking back.** An online command would race with the agent, which may be about to make an empty first copy in that folder. A key in the cell that names an entry would let another server of a new volume get a former tenant's blocks.
So `take-back` is local, needs the agent stopped, and removes the entry's state. The existing `trust-copy` then does the rest.

## The size

The cell does not know that a volume is supervised, and its rules are shared with 0.8.0. So a caller adds one condition to a write of `size`: that `last-served` is absent. That is atomic, costs no round trip, and holds for every interface.
A change can still pass between the primary's read and its first put, or come from an older client. The primary then puts the true size back.

## Evacuation

A server that died before the command began is in no record, and nothing says which volumes it had. So the command takes one list of all supervised volumes with one copy, and waits for those. Waiting until that list is empty might never end in a large fleet.
The price is that an unrelated volume that is stuck on one copy holds it up. It names that volume.

## The zone of a new copy

Every new copy went to the primary's zone, so one dead server ended a volume's protection against the loss of a zone (`one-fault-ends-two-zones`). The lost copy's zone now comes first.
If that whole zone is down, nodes go on naming its thousands of servers, and each try costs over 2 s on one copy. So after four silent ones in a row, a server prefers its own zone for a time, for all its volumes. The lost peer is kept only in memory, as a folder has no field for it.

## An attach through the API

Supervisors send the same call, and an attach has no conditions. A read before each would double the cost of every attach of unsupervised volumes, and a rule in the cell would need a new action and a new level.

So the primary attaches its true secondary again. We had thought that the rule would have to keep a copy whole through an epoch that does not name it. It need not: both ends just put that epoch off, for up to 4 s, and take the next as they take an `unbar`.
The model needed no change, since there any step may wait for ever, and `BY_HAND` has every attach at every time. `trust-copy` attaches too, but puts its word in the key first, so it is left alone.

## Moving one copy

`move` is an evacuation with a named spare. The difficulty was to tell the primary, as no watch tells of a key.

| option | why not |
| --- | --- |
| The primary's read every 20 s | Slow, and only while it serves |
| A note from the command | Operators have no keys for notes, and may not reach the servers |
| Take an attach of the new server as the wish | If the primary is down, the volume is left with no copy that can take over |
| **Put the wish, and attach the present secondary again** | Chosen. The new epoch wakes the primary. The wish names that epoch, so an old one never acts |

## Two names, one folder

A name that is no plain file name gets a folder of its letters and digits, and of its 64-bit FNV hash. A model that reviewed this doubted it, and was right: a small search found two names of five Chinese characters with one folder in under a second. Two tenants can meet so if their prefixes differ only in such characters, or in punctuation.
A saved state names its volume, which kept the second out. But if both were asked for before either had saved, both were served, from the same `blocks.raw`. `SupervisorTest` showed that.

| option | why not |
| --- | --- |
| Name folders by SHA-256 | Existing folders would need renaming, and 0.8.0 would take them for wiped on the way back |
| That only for the second name | Which is the second must be remembered, also for a folder that has lost its state |
| **One volume at a time has a folder** | Chosen. The other is not answered there, and goes to other servers as if this one were down |

Blocks that have lost their state still pass for either volume's. They are served only after `trust-copy`.

## What has no default cure

- **A container's own `/dev/shm`.** A guest that connects again says only the export's name. `VOLUME@EPOCH` is safe with no memory at all, but requiring it would break every running guest.
- **A revoked host, while the primary cannot reach Tidepool.** A pair must outlive an outage.
- **An image amid the last writes** is still served. The trash only makes that reversible.
