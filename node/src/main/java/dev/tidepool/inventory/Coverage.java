package dev.tidepool.inventory;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.LongMap;
import dev.tidepool.health.CellHealth;
import dev.tidepool.health.Presence;
import dev.tidepool.member.KnownBoots;
import dev.tidepool.member.KnownFills;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.RowIndex;
import dev.tidepool.member.Selection;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds out, for the searches of one round on one node, which cells can have decided what no answering member shows. */
final class Coverage {
    /** The asker reads each. Past this many, a search is better given up. */
    private static final int MAX_DOUBTFUL = VolumeQuery.MAX_LIMIT;

    private final RosterView roster;
    private final KnownBoots boots;
    private final KnownFills fills;
    private final Set<Integer> silent;
    /** If not, the asker confirms what rests on proven seats by their digest alone. */
    private final boolean namesAll;

    /** A bar is saved only on the nodes that its caller knows of. */
    private final boolean barMissedNodes;

    private final boolean everyVote;
    private final long proven;
    /** By node and incarnation. A node's rows name the same few hundred again and again. */
    private final LongMap<Presence> presences = new LongMap<>();

    private final Set<Findings.Seats> assumed = new LinkedHashSet<>();
    private final Set<Bytes> doubtful = new LinkedHashSet<>();
    private final Set<Integer> unsure = new LinkedHashSet<>();
    private final List<Findings.ShardSeat> checked = new ArrayList<>();
    private final boolean summed;
    private final int self;
    private long shardSum;
    private boolean takesUnwitnessed;

    Coverage(RosterView roster, Findings.Inquiry inquiry, ProvenSeats provenSeats, Replicas replicas) {
        boots = replicas.boots();
        fills = replicas.fills();
        this.roster = roster;
        silent = Set.copyOf(inquiry.search().silent());
        boolean askedOthers = inquiry.asked() != Findings.Inquiry.digestOf(roster.nodeIds());
        namesAll = inquiry.thorough() || askedOthers;
        everyVote = inquiry.everyVote();
        summed = inquiry.summed();
        self = replicas.node();
        barMissedNodes = everyVote && askedOthers;
        proven = provenSeats.digestWithout(silent);
    }

    Findings findings(List<Bytes> names, boolean more, List<Findings.Seats> own) {
        var candidates = new Candidates(names, more, givenUp());
        var catalog = new Findings.Catalog(Shards.count(roster), checked);
        return givenUp()
                ? new Findings(candidates, List.of(), List.of(), own, proven, catalog, List.of(), 0)
                : new Findings(
                        candidates,
                        List.copyOf(doubtful),
                        List.copyOf(assumed),
                        own,
                        proven,
                        catalog,
                        List.copyOf(unsure),
                        shardSum);
    }

    /** The rows that {@link #visitCell} must see. The others have a quorum, which a thorough search then spells out. */
    Selection rowsIn(RowIndex index) {
        if (namesAll) {
            index.holders().forEach(this::countsOn);
        }
        Collection<Integer> odd = index.nodesUnless(this::isPlain);
        // A cell keeps a quorum without so many. One that lacks it names some further node, so the longest lists are
        // spared.
        int spare = everyVote ? 0 : Seat.PER_CELL - Seat.MAJORITY - (takesUnwitnessed ? 1 : 0);
        return index.select()
                .naming(odd.stream()
                        .sorted(Comparator.comparingInt(
                                node -> node == self ? Integer.MIN_VALUE : -index.countNaming(node)))
                        .skip(spare)
                        .toList());
    }

    /** Seven members that answer are a quorum if they have only rebooted, as all of an anchored cell's soon have. */
    private boolean isPlain(Seat holder) {
        Presence presence = presenceOf(holder);
        if (presence == Presence.UNWITNESSED && !everyVote) {
            assume(holder, presence);
            takesUnwitnessed = true;
            return true;
        }
        return presence == Presence.VOTING;
    }

    /** A node that answers speaks for a seat only as far as it would count in a vote: not at all, if it was wiped. */
    void visitCell(ReplicaRow row, boolean needsAll) {
        if (givenUp() || row.isSystem()) {
            return;
        }
        // A disk that returns after its node has refilled looks sound, and lacks what the cell decided meanwhile.
        List<Seat> seats = row.seats();
        if (!fills.isEmpty()) {
            Fills known = fills.in(row);
            seats = seats.stream()
                    .map(seat -> known.asOwned(seat, row.isAnchored()))
                    .toList();
        }
        var members = new ArrayList<Presence>(seats.size());
        boolean allAnswer = !namesAll;
        for (Seat seat : seats) {
            Presence presence = presenceOf(seat);
            members.add(presence);
            allAnswer &= presence == Presence.VOTING;
        }
        if (allAnswer) {
            return;
        }
        if (needsAll && row.isAnchored() && seats.stream().allMatch(this::answersInLatestLife)) {
            seats.forEach(this::assumeLatestLife);
            return;
        }
        // Rejoining is not enough for a bar: it brings back no vote that the seat alone had cast.
        if (needsAll ? members.stream().allMatch(Presence.VOTING::equals) : new CellHealth(members).commits()) {
            for (int i = 0; i < seats.size(); i++) {
                assume(seats.get(i), members.get(i));
            }
            return;
        }
        if (!row.deleted()) {
            doubt(row.encodedName());
            for (int i = 0; needsAll && i < seats.size(); i++) {
                if (members.get(i) != Presence.VOTING) {
                    unsure.add(seats.get(i).node());
                }
            }
        }
    }

    /**
     * For a bar in an anchored cell. A lost vote counts nowhere once all members know the boot, unless a proposer has seen
     * it already. That one has left a promise, for which the search looks. An original may still vote, so the bar is then settled.
     */
    private boolean answersInLatestLife(Seat seat) {
        Presence ofDisk = presenceOfDisk(seat);
        Boot boot = boots.of(seat);
        return ofDisk == Presence.VOTING || (ofDisk == Presence.UNWITNESSED && !boot.isNone());
    }

    private void assumeLatestLife(Seat seat) {
        Boot boot = boots.of(seat);
        if (boot.isNone()) {
            assume(seat, Presence.VOTING);
        } else {
            assumed.add(Findings.Seats.under(boot, seat.node(), seat.incarnation(), Standing.UNWITNESSED));
        }
    }

    /** Whether a node that once had a row will show it in this search. */
    boolean countsOn(Seat holder) {
        boolean counts = presenceOf(holder) == Presence.VOTING;
        if (counts) {
            relyOn(holder);
        }
        return counts;
    }

    /** For a node that has just said that it has a row, which the roster may not bear out yet. */
    void relyOn(Seat holder) {
        if (namesAll || presenceOf(holder) != Presence.VOTING) {
            assume(holder, Presence.VOTING);
        }
    }

    void doubt(Bytes volume) {
        doubtful.add(volume);
    }

    void checked(Findings.ShardSeat shard, List<Integer> members) {
        if (summed) {
            shardSum += ShardTally.shareOf(shard, members, silent, self);
        } else {
            checked.add(shard);
        }
    }

    /** A node that the roster lacks may not have been asked. */
    boolean mayAnswer(int node) {
        return !silent.contains(node) && roster.node(node) != null && roster.role(node) != NodeRole.REMOVED;
    }

    boolean givenUp() {
        return barMissedNodes || doubtful.size() > MAX_DOUBTFUL;
    }

    private void assume(Seat seat, Presence presence) {
        Standing least = switch (presence) {
            case VOTING -> Standing.INTACT;
            case UNWITNESSED -> Standing.UNWITNESSED;
            case SUSPECT -> Standing.SUSPECT;
            case WITHHELD, ABSENT, LOST -> null;
        };
        if (least != null) {
            assumed.add(new Findings.Seats(seat.node(), seat.incarnation(), least));
        }
    }

    private Presence presenceOf(Seat seat) {
        int node = seat.node();
        long key = ((long) node << Integer.SIZE) | Integer.toUnsignedLong(seat.incarnation());
        Presence presence = presences.get(key);
        if (presence == null) {
            presence = presenceOfDisk(seat);
            // A search names no boots, so the answer may be that of a run which the boot has ended.
            if (presence == Presence.VOTING) {
                presence = Presence.of(boots.of(seat).doubt());
            }
            presences.put(key, presence);
        }
        return presence;
    }

    private Presence presenceOfDisk(Seat seat) {
        int node = seat.node();
        return mayAnswer(node)
                ? Presence.of(
                        seat, roster.incarnation(node), roster.standings(node).byIncarnation())
                : Presence.ABSENT;
    }
}
