package dev.tidepool.inspect;

/** What a node can add to its {@link Vitals}. A tag is sent, so it is never changed or used again. */
public enum Fact {
    /** As {@link dev.tidepool.roster.NodeVersion#toString} gives it. */
    VERSION(1),
    /** Some of the callers lately heard that lack the latest level, one to a line. */
    OLD_CALLERS(2),
    /** Some of the rollbacks that clients have lately reported, one to a line. */
    ROLLBACKS(3),
    /** Some of the storage servers that have lately reported a failed disk, one to a line. */
    FAILED_DISKS(98),
    /** Some of the storage servers that a restarted copy has lately waited for, one to a line. */
    AWAITED_SERVERS(94),
    /** Some of the storage servers that have lately slowed a volume's writes, one to a line. */
    SLOW_SERVERS(120),
    /** How far some of the storage servers are with their copyings, one to a line. */
    COPYINGS(121),
    /** What the node is short of, in words. */
    SHORTAGE(20),
    /** 1 if it refuses growth for that. */
    FULL(21),
    /** 1 if its heap is so far over capacity that it cannot vote in a cell that grew without it. */
    CANNOT_CATCH_UP(22),
    /** The {@link dev.tidepool.witness.DiskCheck.Finding} of this start, unless the disk is trusted. */
    DISK(10),
    /** The incarnation that it grants seats in. */
    INCARNATION(12),
    /** For how many whole seconds it has waited for its disk, if any. */
    SYNC_WAIT(13),
    /** How many requests it has lately refused to clients for their credential, key or token. */
    REFUSED(60),
    /** Whose was the last of those, and why. */
    LAST_REFUSED(61),
    /** The same for the last refusal that locks no client out. */
    LAST_TURNED_AWAY(62),
    /** The address of a process that was lately refused this node's name. */
    TWIN(11),
    /** How its labels differ from those that were listed when it lately started. */
    RELABELLED(26),
    /** What is wrong with the files that it was started with, and what it does without them. */
    BAD_FILES(27),
    /** 1 while it votes, and has yet to open its port for HTTP and gRPC. */
    OPENING_API(28),
    /** The seconds until repair gives up the last of the nodes that it waits for. */
    HOLD_LEFT(50),
    /** How many cells it has left, and cannot hand to their new members. */
    STALLED_MOVES(64),
    /** The id of a node to or from which small datagrams pass, and full ones do not. */
    NARROW_PATH(51),
    /** How many percent of its round trips its link has lately lost, unless that is 0. */
    LINK_LOSS(52),
    /** How many replicas are in {@link dev.tidepool.member.Quarantine}. */
    QUARANTINED(70),
    /** The name of one of them. */
    QUARANTINED_EXAMPLE(71),
    /** 1 if it judges a stop for those cells itself, so that its other seats can count. */
    JUDGES_QUARANTINED(74),
    /** How many bugs the node has contained since it started. */
    FAULTS(72),
    /** When the process started by its own clock, in milliseconds since 1970. */
    STARTED_MS(73),
    /** For how long the process has run. */
    UPTIME_MS(81),
    /** How many prepares and accepts clients have sent it since it started. */
    ASKED(78),
    /** How many of those it has answered. */
    ANSWERED(79),
    /** Not of a node: it carries {@link Sighting#ageMs}, for which a sighting's encoding has no other room. */
    SURVEY_AGE_MS(80),
    /** How many percent of its room the node's fullest catalog shard uses, unless that is 0. */
    FULLEST_SHARD(90),
    /** Its share of the volumes that have no secondary, unless that is 0. */
    ONE_COPY(95),
    /** For how long it has known the oldest of those to have none. */
    ONE_COPY_SECONDS(96),
    /** While it is still counting those, how many seconds old the last count is. */
    ONE_COPY_LAG(97),
    /** 1 if it listens on its own address, so that the host in that is its machine, and no NAT's. */
    OWNS_ADDRESS(29),
    /** 1 if the node has the roster, or its machine remembers that it once had. */
    FOUNDED(31),
    /** The size of the void data that starts have kept, if any. */
    SET_ASIDE_BYTES(30);

    final int tag;

    Fact(int tag) {
        this.tag = tag;
    }
}
