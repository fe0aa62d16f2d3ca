package dev.tidepool.inventory;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Standing;
import dev.tidepool.health.CellHealth;
import dev.tidepool.health.Presence;
import dev.tidepool.member.Replica;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds out, for one search on one node, which cells can have decided what no answering member shows. */
final class Coverage {
    /** The asker reads each. Past this many, a search is better given up. */
    private static final int MAX_DOUBTFUL = VolumeQuery.MAX_LIMIT;

    private final RosterView roster;
    private final Set<Integer> silent;
    private final boolean allWereAsked;
    /** By node and incarnation. A node's rows name the same few hundred again and again. */
    private final Map<Long, Presence> presences = new HashMap<>();

    private final Set<Findings.Seats> assumed = new LinkedHashSet<>();
    private final Set<Bytes> doubtful = new LinkedHashSet<>();

    Coverage(RosterView roster, Findings.Inquiry inquiry) {
        this.roster = roster;
        silent = Set.copyOf(inquiry.search().silent());
        allWereAsked = inquiry.asked() == Findings.Inquiry.digestOf(roster.nodeIds());
    }

    Findings findings(List<Bytes> names, boolean more, List<Findings.Seats> own) {
        var candidates = new Candidates(names, more, givenUp());
        return givenUp()
                ? new Findings(candidates, List.of(), List.of(), own)
                : new Findings(candidates, List.copyOf(doubtful), List.copyOf(assumed), own);
    }

    /** A node that answers speaks for a seat only as far as it would count in a vote: not at all, if it was wiped. */
    void visitCell(List<Seat> seats, byte[] row) {
        if (givenUp()) {
            return;
        }
        var members = new ArrayList<Presence>(seats.size());
        boolean allAnswer = allWereAsked;
        for (Seat seat : seats) {
            long key = ((long) seat.node() << Integer.SIZE) | Integer.toUnsignedLong(seat.incarnation());
            Presence presence = presences.computeIfAbsent(key, unused -> presenceOf(seat));
            members.add(presence);
            allAnswer &= presence == Presence.VOTING;
        }
        // Seven answers are a quorum whichever three disks are lost, so a whole cell rests on no assumption.
        if (allAnswer) {
            return;
        }
        if (new CellHealth(members).commits()) {
            for (int i = 0; i < seats.size(); i++) {
                assume(seats.get(i), members.get(i));
            }
            return;
        }
        CellState state = Replica.decode(row).state();
        if (state != null && !state.deleted()) {
            doubtful.add(Bytes.utf8(state.name()));
        }
    }

    /** Only the catalog knows of a cell whose members are all silent or wiped. */
    void visitShard(byte[] row) {
        CellState shard = givenUp() || silent.size() < Seat.MAJORITY
                ? null
                : Replica.decode(row).state();
        if (shard != null) {
            shard.keys().forEach((name, entry) -> {
                Location location = CatalogEntry.decode(entry).location();
                if (location != null
                        && location.nodes().stream().filter(silent::contains).count() >= Seat.MAJORITY) {
                    doubtful.add(name);
                }
            });
        }
    }

    private boolean givenUp() {
        return doubtful.size() > MAX_DOUBTFUL;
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

    /** A node that the roster lacks may not have been asked. */
    private Presence presenceOf(Seat seat) {
        int node = seat.node();
        return silent.contains(node) || roster.node(node) == null || roster.role(node) == NodeRole.REMOVED
                ? Presence.ABSENT
                : Presence.of(
                        seat, roster.incarnation(node), roster.standings(node).byIncarnation());
    }
}
