package dev.tidepool.repair;

import dev.tidepool.cell.CellState;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds work and keeps the census. It passes over the table, a slice at a time, only after something has happened to
 * the nodes. Between passes each change to a row adjusts the counts.
 */
final class Stocktake implements Replicas.Listener {
    /** About 0.5 ms of the loop, so a failover never waits long behind it. */
    private static final int SLICE_ROWS = 256;

    private static final long SLICE_PAUSE_NS = Scheduler.MS;

    /** In a heavy storm, on a busy loop, and in a pass that also works out where each cell belongs. */
    private static final long SLOW_SLICE_PAUSE_NS = 10 * Scheduler.MS;

    /**
     * All nodes hear the same news at once, several on one core, and that of a silent rack amid its failovers. So a pass
     * that is not expected to find work is spread over this time, in smaller slices.
     */
    private static final long GENTLE_PASS_NS = Scheduler.SECOND;

    private static final int LEAST_SLICE_ROWS = 32;

    /** A slice costs far less than a swap, so a starved node rests less after it. */
    private static final int SLICES_PER_REST = 5;

    private static final long WAITING_PAUSE_NS = 200 * Scheduler.MS;

    private final Store store;
    private final Scheduler scheduler;
    private final Outlook outlook;
    private final Budget budget;
    private final Triage triage;
    private final int self;
    private RowCounts counts;
    private @Nullable Pass pass;
    private boolean passWanted;
    private boolean movesWanted;
    private boolean swapsExpected;

    Stocktake(int self, Store store, Scheduler scheduler, Outlook outlook, Budget budget, Triage triage) {
        this.self = self;
        this.store = store;
        this.scheduler = scheduler;
        this.outlook = outlook;
        this.budget = budget;
        this.triage = triage;
        counts = new RowCounts(self, Fitness.UNKNOWN);
        request(false);
    }

    /** As of the last whole pass, with every change to a row since. */
    RowCounts counts() {
        return counts;
    }

    boolean upToDate() {
        return counts.fitness.equals(outlook.now()) && !counts.fitness.equals(Fitness.UNKNOWN);
    }

    /** A pass under way is finished first, so that flapping nodes cannot keep the end of the table unseen. */
    void request(boolean lookForMoves) {
        passWanted = true;
        movesWanted |= lookForMoves;
        swapsExpected = outlook.now().callsForSwapsSince(counts.fitness);
        if (pass == null) {
            // A pass that follows a change among the nodes must be quick, so moves are left to one after it.
            boolean moves = movesWanted && upToDate();
            pass = new Pass(new RowCounts(self, outlook.now()), moves);
            passWanted = movesWanted = movesWanted && !moves;
            scheduler.after(SLICE_PAUSE_NS, pass::slice);
        }
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        if (old == null || old.generation() != state.generation() || old.deleted() != state.deleted()) {
            recount(state.cell(), before, after);
        }
        triage.changed(before, after);
    }

    @Override
    public void dropped(long cell, Replica before) {
        recount(cell, before, Replica.NOTHING);
    }

    private void recount(long cell, Replica before, Replica after) {
        counts.count(before, -1);
        counts.count(after, 1);
        if (pass != null) {
            pass.recount(cell, before, after);
        }
    }

    /** Counts each row as it was when the pass began, and each change since on top, so the order does not matter. */
    private final class Pass {
        private final RowCounts next;
        private boolean lookForMoves;
        private final Map<Long, Replica> atStart = new HashMap<>();
        private long cursor;
        private long dueNs = scheduler.nowNs() + SLICE_PAUSE_NS;

        Pass(RowCounts next, boolean lookForMoves) {
            this.next = next;
            this.lookForMoves = lookForMoves;
        }

        void recount(long cell, Replica before, Replica after) {
            atStart.putIfAbsent(cell, before);
            next.count(before, -1);
            next.count(after, 1);
            // A row that is gone may never be visited, and then would not be counted in.
            passWanted |= after.state() == null && before.seat(self) != null && !isDeleted(before);
        }

        void slice() {
            if (budget.waitsOutStorm() && !counts.mayBeEndangeredBy(outlook.now())) {
                scheduler.after(WAITING_PAUSE_NS, this::slice);
                return;
            }
            if (lookForMoves && !next.fitness.equals(outlook.now())) {
                lookForMoves = false; // The next pass may find cells in need, and must not wait for this one.
                movesWanted = true;
            }
            boolean loopIsBusy = scheduler.nowNs() - dueNs >= SwapWindow.BUSY_LOOP_NS;
            long size = Math.max(1, store.size(Table.REPLICAS));
            boolean gentle = !swapsExpected && counts.inNeed() == 0 && next.inNeed() == 0;
            int rows = gentle ? gentleSliceRows(size) : SLICE_ROWS;
            cursor = store.scan(Table.REPLICAS, cursor, rows, this::visit);
            if (cursor != 0) {
                boolean slow = budget.heavyStorm() || lookForMoves || loopIsBusy;
                long wantedNs = slow ? SLOW_SLICE_PAUSE_NS : gentle ? GENTLE_PASS_NS * rows / size : 0;
                long pauseNs = Math.max(SLICE_PAUSE_NS, Math.min(SLOW_SLICE_PAUSE_NS, wantedNs));
                dueNs = scheduler.nowNs() + Math.max(pauseNs, budget.restNs() / SLICES_PER_REST);
                scheduler.after(dueNs - scheduler.nowNs(), this::slice);
                return;
            }
            counts = next;
            pass = null;
            if (passWanted) {
                request(false);
            }
        }

        private static int gentleSliceRows(long tableRows) {
            long rows = tableRows * SLOW_SLICE_PAUSE_NS / GENTLE_PASS_NS;
            return (int) Math.max(LEAST_SLICE_ROWS, Math.min(SLICE_ROWS, rows));
        }

        private void visit(long cell, byte[] row) {
            Glance glance = Glance.at(row, self);
            Checkup checkup = glance == null ? null : new Checkup(glance, outlook.now());
            Replica earlier = atStart.isEmpty() ? null : atStart.get(cell);
            if (earlier != null) {
                next.count(earlier, 1);
            } else if (glance != null && checkup != null) {
                next.count(next.fitness.equals(outlook.now()) ? checkup : new Checkup(glance, next.fitness), 1);
            }
            if (checkup == null) {
                triage.foundOdd(cell, Replica.decode(row));
            } else if (!triage.takesOn(cell, checkup) && lookForMoves && checkup.turnOf(self) == 0) {
                triage.considerMoving(Objects.requireNonNull(Replica.decode(row).state()));
            }
        }

        private static boolean isDeleted(Replica replica) {
            return replica.state() != null && replica.state().deleted();
        }
    }
}
