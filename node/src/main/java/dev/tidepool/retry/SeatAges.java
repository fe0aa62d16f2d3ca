package dev.tidepool.retry;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import java.util.LinkedHashMap;
import java.util.Map;

/** For how long this process has been in each cell. What it is told of a volume before that, it cannot remember. */
final class SeatAges implements Replicas.Listener {
    private static final int MAX_CELLS = 8_192;

    /** The name's first volume began under this process. */
    private static final long ALWAYS = Long.MIN_VALUE;

    private final int node;
    private final Scheduler scheduler;

    /** The oldest first. */
    private final Map<Long, Long> seatedNs = new LinkedHashMap<>();

    private long othersSeatedNs;

    SeatAges(int node, Scheduler scheduler) {
        this.node = node;
        this.scheduler = scheduler;
        this.othersSeatedNs = scheduler.nowNs();
    }

    @Override
    public void learned(Replica before, Replica after) {
        Seat seat = after.seat(node);
        CellState state = after.state();
        if (seat == null || state == null || seat.equals(before.seat(node))) {
            return;
        }
        boolean first = state.slot() == 0 && state.record().epoch() == 1;
        seatedNs.remove(state.cell());
        seatedNs.put(state.cell(), first ? ALWAYS : scheduler.nowNs());
        if (seatedNs.size() > MAX_CELLS) {
            var oldestFirst = seatedNs.values().iterator();
            othersSeatedNs = Math.max(othersSeatedNs, oldestFirst.next());
            oldestFirst.remove();
        }
    }

    /** Whether the node, which has a seat in the cell, has had it for longer than this without a restart. */
    boolean exceeds(long cell, long ageUs) {
        long sinceNs = seatedNs.getOrDefault(cell, othersSeatedNs);
        return sinceNs == ALWAYS || (scheduler.nowNs() - sinceNs) / 1_000 > ageUs;
    }
}
