package dev.tidepool.anchor;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Site;
import org.jspecify.annotations.Nullable;

/** Which members a round asks first. A poor choice costs only time. Sets of places are bits of an int. */
final class Preference {
    private final Anchor.Surroundings surroundings;
    private final Rpc rpc;

    Preference(Anchor.Surroundings surroundings, Rpc rpc) {
        this.rpc = rpc;
        this.surroundings = surroundings;
    }

    /**
     * The members that the failure behind a change of epoch may have hit too. A promote drops a copy, whose rack may be dead,
     * or its whole zone unless this node is in it. An attach follows such a loss, so it keeps to its primary's rack.
     */
    int doubted(CellState before, CellState after, Peer[] members, int own) {
        VolumeRecord was = before.record();
        VolumeRecord now = after.record();
        if (was.epoch() == now.epoch()) {
            return 0;
        }
        String dropped = was.primary().equals(now.primary()) ? was.secondary() : was.primary();
        Site lost = dropped == null ? null : surroundings.siteOfServer(dropped);
        Site home = siteOf(members[own]);
        Site kept = lost == null ? surroundings.siteOfServer(now.primary()) : null;
        boolean wholeZone = lost != null && home != null && !home.zone().equals(lost.zone());
        int doubted = 0;
        for (int place = 0; place < Seat.PER_CELL; place++) {
            Site site = siteOf(members[place]);
            boolean isDoubted = lost == null
                    ? place < Seat.MAJORITY && site != null && !site.equals(kept)
                    : site != null && (wholeZone ? site.zone().equals(lost.zone()) : site.equals(lost));
            doubted |= isDoubted ? 1 << place : 0;
        }
        return doubted;
    }

    /**
     * The best of these places. The last three seats are outside the copies' racks, and come first. The others take turns,
     * by a number of the cell's own, so that a decision rides to the same members that voted for it.
     */
    int best(int among, int doubted, Peer[] members, long cell, boolean forVotes) {
        int best = -1;
        int leastCost = Integer.MAX_VALUE;
        for (int rank = 0; rank < Seat.PER_CELL && leastCost > 0; rank++) {
            int outside = Seat.PER_CELL - Seat.MAJORITY;
            int place = rank < outside ? Seat.PER_CELL - 1 - rank : Math.floorMod(cell + rank, Seat.MAJORITY);
            if ((among >> place & 1) == 1) {
                Peer member = members[place];
                int cost = member.isSuspect() || rpc.isSilent(member.node)
                        ? 4
                        : 2 * (doubted >> place & 1) + (member.lags(forVotes) ? 1 : 0);
                if (cost < leastCost) {
                    best = place;
                    leastCost = cost;
                }
            }
        }
        return best;
    }

    private @Nullable Site siteOf(Peer peer) {
        if (peer.site == null) {
            peer.site = surroundings.siteOfNode(peer.node);
        }
        return peer.site;
    }
}
