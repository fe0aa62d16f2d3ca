package dev.tidepool.inventory;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.health.CellHealth;
import dev.tidepool.health.Presence;
import dev.tidepool.member.Replica;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds out, for one search on one node, whether some cell can have decided what no answering member shows. */
final class Coverage {
    private final RosterView roster;
    private final Set<Integer> silent;
    /** By node and incarnation. A node's rows name the same few hundred again and again. */
    private final Map<Long, Presence> presences = new HashMap<>();

    private boolean stranded;

    Coverage(RosterView roster, List<Integer> silent) {
        this.roster = roster;
        this.silent = Set.copyOf(silent);
    }

    boolean stranded() {
        return stranded;
    }

    /** A node that answers speaks for a seat only as far as it would count in a vote: not at all, if it was wiped. */
    void visitCell(List<Seat> seats) {
        var members = new ArrayList<Presence>(seats.size());
        for (Seat seat : seats) {
            long key = ((long) seat.node() << Integer.SIZE) | Integer.toUnsignedLong(seat.incarnation());
            members.add(presences.computeIfAbsent(key, unused -> presenceOf(seat)));
        }
        stranded = stranded || !new CellHealth(members).commits();
    }

    /** Only the catalog knows of a cell whose members are all silent or wiped. */
    void visitShard(byte[] row) {
        CellState shard = stranded || silent.size() < Seat.MAJORITY
                ? null
                : Replica.decode(row).state();
        if (shard != null) {
            shard.keys().forEach((name, entry) -> {
                Location location = CatalogEntry.decode(entry).location();
                stranded |= location != null
                        && location.nodes().stream().filter(silent::contains).count() >= Seat.MAJORITY;
            });
        }
    }

    private Presence presenceOf(Seat seat) {
        int node = seat.node();
        return silent.contains(node) || roster.role(node) == NodeRole.REMOVED
                ? Presence.ABSENT
                : Presence.of(
                        seat, roster.incarnation(node), roster.standings(node).byIncarnation());
    }
}
