package dev.tidepool.retry;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Tells whether a key can have had a note that this process lacks: from an earlier one, or from a seat's last holder. */
final class NoteMemory implements Replicas.Listener {
    /** The row of {@link Table#NODE} with a time that no note's stamp, and no taking over of a seat, has passed. */
    private static final long ROW = 40;

    /** The row is raised this much further, and so is written at most ten times a second. */
    private static final long LEAD_US = 100_000;

    private static final long NS_PER_US = 1_000;
    private static final int MAX_CELLS = 8_192;

    /** For a cell that is its name's first, and began under this process. */
    private static final long ALWAYS = Long.MIN_VALUE;

    private final Store store;
    private final Replicas replicas;
    private final Scheduler scheduler;
    private final LongSupplier nowUs;
    private final long startNs;
    private final long boundAtStart;

    /** The seats that this process took, the oldest first. */
    private final Map<Long, Long> seatedNs = new LinkedHashMap<>();

    private long othersSeatedNs = ALWAYS;
    private long savedBound = -1;
    private long savedAt;

    NoteMemory(Store store, Replicas replicas, Scheduler scheduler, LongSupplier nowUs) {
        this.store = store;
        this.replicas = replicas;
        this.scheduler = scheduler;
        this.nowUs = nowUs;
        startNs = scheduler.nowNs();
        byte[] row = store.get(Table.NODE, ROW);
        boundAtStart =
                row != null ? new WireReader(row).varint() : store.size(Table.REPLICAS) == 0 ? 0 : Long.MAX_VALUE;
    }

    @Override
    public void learned(Replica before, Replica after) {
        Seat seat = after.seat(replicas.node());
        CellState state = after.state();
        if (seat == null || state == null || state.isSystem() || seat.equals(before.seat(replicas.node()))) {
            return;
        }
        boolean first = state.slot() == 0 && state.record().epoch() == 1;
        cover(first ? 0 : nowUs.getAsLong());
        seatedNs.remove(state.cell());
        seatedNs.put(state.cell(), first ? ALWAYS : scheduler.nowNs());
        if (seatedNs.size() > MAX_CELLS) {
            var oldestFirst = seatedNs.values().iterator();
            othersSeatedNs = Math.max(othersSeatedNs, oldestFirst.next());
            oldestFirst.remove();
        }
    }

    /** Has the next process allow for a note with this stamp, once {@link #isSaved}. */
    void cover(long stamp) {
        if (stamp > savedBound) {
            savedBound = Math.max(stamp + LEAD_US, Math.min(boundAtStart, timeOf(startNs)));
            store.put(Table.NODE, ROW, new WireWriter().varint(savedBound).toArray());
            savedAt = store.position();
        }
    }

    boolean isSaved() {
        return store.isDurable(savedAt);
    }

    boolean isCompleteFor(long cell, long stamp) {
        Replica replica = replicas.get(cell);
        Seat seat = replica == null ? null : replica.seat(replicas.node());
        if (seat == null) {
            return false;
        }
        Long sinceNs = seatedNs.get(cell);
        if (sinceNs != null) {
            return stamp > timeOf(sinceNs);
        }
        // An old disk has an old row.
        boolean rowIsTrue =
                replicas.trust().standing(seat.incarnation(), seat.serial()).isProven();
        return stamp > timeOf(othersSeatedNs) && (stamp > timeOf(startNs) || (rowIsTrue && stamp > boundAtStart));
    }

    private long timeOf(long ns) {
        return ns == ALWAYS ? 0 : nowUs.getAsLong() - (scheduler.nowNs() - ns) / NS_PER_US;
    }
}
