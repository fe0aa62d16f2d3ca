package dev.tidepool.placement;

import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Keeps a cell's anchor out of its copies' racks, whose death is when the cell is needed. A bad place costs only time. */
public final class AnchorPlace {
    private AnchorPlace() {}

    /**
     * The same seats, with one that is outside these racks last if there is any. At most two change places. The copies'
     * own zones come first, since another may be a small one that only breaks ties.
     */
    public static Membership amend(Membership seats, List<Site> copies, IntFunction<@Nullable NodeInfo> labels) {
        int last = Seat.PER_CELL - 1;
        NodeInfo present = labels.apply(seats.anchor().node());
        if (present == null || !copies.contains(present.site())) {
            return seats;
        }
        int best = last;
        for (int place = 0; place < last; place++) {
            NodeInfo node = labels.apply(seats.seats().get(place).node());
            if (node != null
                    && !copies.contains(node.site())
                    && (best == last
                            || copies.stream()
                                    .anyMatch(copy ->
                                            copy.zone().equals(node.site().zone())))) {
                best = place;
            }
        }
        var ordered = new ArrayList<>(seats.seats());
        Collections.swap(ordered, best, last);
        return new Membership(seats.generation(), ordered);
    }
}
