# Labels cannot conflict, and no file stops a known node

## The problems

**One rack in two zones.** Release 0.6.0 knew a rack by its name alone, so the roster had to keep each name in one zone. The roster is gossiped, so no check can do that:
two changes on the sides of a cut each pass, and their merge breaks the rule. Placement then took the two racks for one, in whichever zone it read last.
Editors took turns through flags in the roster, which cost two more writes for each new rack and up to 20 s after a dead editor. That still left the cut.

**The check stopped whole clusters.** A model renamed a zone in `nodes.csv` and repeated `init`, which the guide called safe. `init` relabelled all 12 nodes in the roster.
Each node compared its own old labels with its neighbour's new ones, found its machine in two zones, and exited with 2, which systemd does not restart.

## Racks

| option | result |
| --- | --- |
| Agree on labels in a root cell | It is exact. It needs about 500 lines and a new way to recover, and a zone that is cut off could add no machine. Not built |
| Know a rack by its zone and its name | No two changes can conflict, so nothing has to be agreed. Chosen |

Health and rollouts already compared zone and name. Placement, selectors, the status page and the replay tool did not. A test now places cells in a fleet whose zones share rack names, and requires the same members as with unique names.
`rack:NAME` still works where it can mean only one rack. Otherwise the error lists each `rack:ZONE/NAME`.

A node of 0.6.0 finds nothing in `rack:ZONE/NAME`, and would call it safe to stop. So `what-if` takes that form only at level 5.

**Machines keep one name for the whole cluster.** A machine's nodes really are in two zones for a moment, while a zone is renamed node by node. Taking them for one machine is the safe mistake: it only spreads cells further.
The roster does not check it. A command that reads a whole file does, since one name in two zones is there most likely two machines.

## Every way in which labels or files stopped a known node

| cause | now |
| --- | --- |
| `init` or another node put its machine or rack in a second zone | Labels are never a conflict. `init` changes no listed node, and names each row that it leaves alone |
| It changed its address while the roster held too many nodes or servers | Limits apply only to additions |
| Another row of `nodes.csv` was bad or doubled | A node reads only its own row |
| The file was missing, empty or unreadable, or its own row was gone or bad | It uses the row of its last start, from `node.csv` in its data folder |
| Its row had an address that it could not listen on | The same |
| Its TLS certificate or key could not be read | It votes, and serves no HTTP or gRPC |

`status` gives the cause in the last three cases. A node that exits halts a rollout, and one that runs on would not, so a bad certificate could have reached every node. A rollout therefore halts at such a node too.

A node still exits if it was removed, if another process has its name, or if it lacks its cluster file or its data. A copy of the cluster file in the data folder would put the key into every disk image, so there is none.
A data folder of 0.6.0 has no `node.csv` until its first start under 0.7.0. The roster in the log has the same facts, but the socket is opened before the log, so that a taken port is found before the disk is touched.

## Who has the last word on a node's labels

We considered letting the listed labels win, with a command to relabel. A mistyped row would then do nothing. But a node that was really moved would keep a false machine until someone ran the command, and cells would count on a spread that they lack.
So a node still takes its row. For an hour `status` shows its old and new labels.

## Renaming

A renaming took a stop of repair, a restart of every node of the place, and a new list of servers.

| option | result |
| --- | --- |
| Rewrite the entry of each node and server | A zone has 14,000. Gossip delivers them one by one, so cells would move meanwhile. Each node would then write its row's labels back. Not built |
| One setting, through which every label is read | It is atomic on each node, and old files stay right. Chosen |

Renamings apply in order, so renaming a place back undoes one. The price is that an old name cannot go to another place: a row with that name would have two meanings.
The command refuses that.

A model that had not written it then tried it on 11 real nodes.

| finding | now |
| --- | --- |
| `what-if` of 0.6.0 called a zone with every volume in it safe to stop. It knew the old name, under which the nodes found nothing | Once anything is renamed, nodes give it no count for a rack or zone, so it calls none safe. Translating the name would guess, as a bare rack name may still be in use in another zone |
| A row with its zone's new name and its rack's older one put the node in a rack of its own, and seats moved | A label is first taken back to its zone's oldest name. A merge is recorded as one, and is not taken back |
| `rename zone:west EAST` needed no `--merge`, though placement then took both zones for one | It is refused |
| [Clients do not learn of renamings](bugs/clients-miss-renamings.md), by reading | Open |

## Rows that are commented out

`#retired,z,r1` made the server `#retired`. Skipping such a row is a silent misread too, because a spreadsheet saves the name `#1` without quotes. So it is refused, unless the field is quoted.
The CSV library's comment marker misses a `#` after a space, so a small reader notes the quotes itself.

We also read 146 variants of the three files, as spreadsheets and editors save them. No value was misread. 25 were refused with the line and the cause, mostly for a title above the header.
A zone that was typed in another case passed as a new zone, and is now refused.

## An independent check

A model that wrote none of this restarted a real node with another node's address, an unclosed quote, a rack name of 300 bytes and a new zone. The node ran each time, and `status` said what was wrong.
It also gave `add-servers` 17 odd files. These are valid CSV, and are read as written, though their authors may mean something else:

- A comment after the last field, and single or curly quotes, become part of a label. The command then notes that no node is in that rack or zone.
- A row that begins with `//` is data, with no note.

Two ditto marks in a column of notes hid the rows between them. A field with a line break and a row's worth of delimiters is now refused. That also refuses a long true note, but names the cause.
