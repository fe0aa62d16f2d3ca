# The rules of bars, revocations and request keys

[The manual](../docs/protocol.md#bars) has these in short.

## Bars

A member *vetoes* a value that gives a [barred](../docs/integration.md#a-server-that-lost-its-data) server an epoch or a copy: it casts no vote for that value.
The proposer then takes a quorum of promises from members that have not voted for the value, and closes the slot with a refusal.
If there is no such quorum, the value may have been decided, so the proposer overrides the veto. `bar` therefore succeeds only once no member has such a vote, or would cast one.

One process can still cast such a vote later: an original that slept beside its clone, or beside a refill of its seats. So `bar` searches twice, and in the second search each member first saves that the bar is *settled*.
From then on it refuses even an override, and the cell needs a quorum without that voter. `unbar` ends the settlement.

A node can miss a bar, if it was silent at the time or later started on another disk. Until it has caught up, such a member *defers* its votes for attaches. It still votes for the promotes of servers that it takes to be unbarred.

- **The check.** After each start, a node *checks for bars*: it merges the rosters of four nodes that have checked since their own last start. After a power cut no node has, so it needs the rosters of most of the cluster, and of at least six nodes. Its own counts as one. For the servers that an attach names, signed entries that the leader brings can make up what the check lacks.
- **After a reboot,** a member defers until it has checked, or until the leader brings it signed roster entries from a quorum of the cell. A reader cannot ferry those.
- **Notices.** `bar` writes a *notice* into each cell that has a silent, wiped, refilled or rebooted member. A member must learn the cell's state before it votes, so it cannot overlook the notice.
  It defers in that cell until its next check if a notice names it, if it may have skipped a notice, or if its seat is new.
  Until the first check after a start, every notice has that effect. After a reboot, so has a swap that brings in another node.
- **The cell's own word.** The nodes of a check may all be old disks or twins. So after a start, a notice or a new seat, a member also defers until it has merged the rosters of three other members of that cell. It fetches them when an attach comes, or takes the entries that the leader brings.
- **A new node** defers until four others have saved its entry in the roster.

The journal says [why these rules suffice](proof-of-no-bar.md), and [how bars and unbars are ordered](late-bars.md#the-version).

## Revocations

A revocation succeeds once each cell has a quorum among the nodes that saved it, and at most two nodes were silent. That leaves room for one old disk in each cell. It writes the same notices as a bar.
A node may change disks while the command runs, so it saves a revocation or a bar again whenever it tells the command which seats it has.

Before a gateway acts on a server's or reader's token, it asks a quorum of the volume's cell whether the token is revoked. Any two quorums share a member, so the gateway hears of a revocation.
Members that defer because of a notice or a new seat do not count, unless four of the nodes that answer have checked for bars. A process whose name another has taken does not count as checked.

For a call that names no volume, the gateway asks up to 64 nodes, and needs the same answers as a check for bars. The answers also carry the nodes' time, and the token is refused if half of them are past its expiry.

A gateway that has itself checked knows whether an operator's token is revoked. It only asks four nodes for the time.

## Request keys

The result of a request with a key is a receipt in the cell's state. The state holds only the last 64 receipts, but members also keep about 8,000 older ones for each cell in memory. One member's word on such a receipt is enough.
Large reads push receipts out of the state sooner, so each member saves the rest of the last 64 beside its state. A new member starts without them.

A key's *stamp* is the time of its first try. A cell's *horizon* is at least as late as the stamp of every receipt that its state has dropped.
So a key that has no receipt, and whose stamp is above the horizon, has never been applied, and may run.

A promote, attach or switchover names its epoch. So it may also run if the state's receipts reach back to before that epoch, since an earlier try would be among them. A promote is judged by epochs alone, so no clock can stop it.
A refusal that a later try could overturn leaves no receipt, and is [answered as `unknown`](../docs/api.md#promote-attach-and-switchover).
