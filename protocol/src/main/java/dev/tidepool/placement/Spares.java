package dev.tidepool.placement;

import dev.tidepool.cell.Seat;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Picks the members that a quorum can do without, even if either copy's rack is dead. So in a rack's storm only four nodes
 * work for each failover, while a lone failover has replies to spare. A wrong pick costs only time.
 */
public final class Spares {
    private Spares() {}

    /** There are none if a member's labels are unknown. */
    public static List<Integer> among(List<Integer> members, IntFunction<@Nullable NodeInfo> labels) {
        var racks = new Site[members.size()];
        for (int seat = 0; seat < racks.length; seat++) {
            NodeInfo node = labels.apply(members.get(seat));
            if (node == null) {
                return List.of();
            }
            racks[seat] = node.site();
        }
        // A caller is not told where its peer is, but placement fills the copies' racks first.
        Site one = racks[0];
        Site other = one;
        for (int seat = 1; seat < racks.length && other.equals(one); seat++) {
            other = racks[seat];
        }
        int surplus = racks.length - Seat.MAJORITY - Math.max(seatsIn(one, racks), seatsIn(other, racks));
        var spares = new ArrayList<Integer>(2);
        for (int seat = 0; seat < racks.length && spares.size() < surplus; seat++) {
            if (!racks[seat].equals(one) && !racks[seat].equals(other)) {
                spares.add(members.get(seat));
            }
        }
        return spares;
    }

    private static int seatsIn(Site rack, Site[] racks) {
        int seats = 0;
        for (Site each : racks) {
            seats += each.equals(rack) ? 1 : 0;
        }
        return seats;
    }
}
