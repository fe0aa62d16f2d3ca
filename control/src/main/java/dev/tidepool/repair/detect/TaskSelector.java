package dev.tidepool.repair.detect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.store.Trust;
import java.util.Objects;

/** Decides which task, if any, a row is for this node. */
public final class TaskSelector {
    private final int self;
    private final Trust trust;
    private final Scheduler scheduler;
    private final ClusterViewTracker cluster;
    private final Planner planner;
    private final RepairQueue queue;

    /** This node drives the cells in which its turn is no later than this. */
    private int lastTurn;

    private long progressNs;
    private boolean stalled;
    private boolean restoresShortcuts;

    public TaskSelector(
            Replicas replicas, Scheduler scheduler, ClusterViewTracker cluster, Planner planner, RepairQueue queue) {
        self = replicas.node();
        trust = replicas.trust();
        this.scheduler = scheduler;
        this.cluster = cluster;
        this.planner = planner;
        this.queue = queue;
    }

    /** Puts the cell in the queue, if it needs a swap and it is this node's turn. */
    boolean takesOn(long cell, RepairNeed needs, Seat own) {
        RepairTask need = needs.task();
        if (need == null && needs.healthy() < Seat.MAJORITY && !needs.hasHeldSeats() && needs.turnOf(self) == 0) {
            queue.add(RepairTask.LOOK_UP, cell);
        }
        if (need == null && lacksShortcuts(own)) {
            queue.add(RepairTask.RESTORE_SHORTCUTS, cell);
        }
        if (need == null || needs.turnOf(self) > lastTurn) {
            return false;
        }
        queue.add(need, cell);
        return true;
    }

    /** From now on, seats that lost their shortcuts in a power cut are renewed. */
    public void restoreShortcuts() {
        restoresShortcuts = true;
    }

    /** Only a seat's own node can tell. */
    public boolean lacksShortcuts(Seat own) {
        return restoresShortcuts && trust.standing(own.incarnation(), own.serial()) == Standing.INTACT;
    }

    void considerMoving(CellState state) {
        if (planner.move(state, cluster.now()) != null) {
            queue.add(RepairTask.REBALANCE, state.cell());
        }
    }

    /** A row met in a pass that has no state, no seat, or a cell that is deleted. */
    void foundOdd(long cell, Replica replica) {
        CellState state = replica.state();
        if (state == null || state.deleted()) {
            queue.add(RepairTask.RETIRE, cell);
        }
        Seat seat = replica.seat(self);
        if (state != null && seat == null) {
            queue.add(replica.hasOpenOffer() ? RepairTask.FOLLOW_UP : RepairTask.RETIRE, cell);
            queue.add(RepairTask.HAND_OVER, cell);
        } else if (state != null && seat != null) {
            takesOn(cell, new RepairNeed(state, cluster.now()), seat);
        }
    }

    /** A row that took a newer state. This is on the path of client requests, and for most of them does nothing. */
    void changed(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        boolean reseated = old != null && old.generation() != state.generation();
        boolean attached = old != null
                && old.record().epoch() != state.record().epoch()
                && state.record().secondary() != null;
        if (old != null && !reseated && !attached && !state.deleted()) {
            return;
        }
        long cell = state.cell();
        if (reseated) {
            queue.remove(RepairTask.RETIRE, cell); // A pointer's time runs from the last change of seats that it saw.
            queue.remove(RepairTask.FOLLOW_UP, cell);
        }
        if (state.deleted()) {
            queue.add(RepairTask.RETIRE, cell);
        }
        if (after.seat(self) == null) {
            queue.add(RepairTask.FOLLOW_UP, cell);
            return;
        }
        var needs = new RepairNeed(state, cluster.now());
        RepairTask need = needs.task();
        if (old != null && reseated && need == null && new RepairNeed(old, cluster.now()).task() != null) {
            progressNs = scheduler.nowNs();
        }
        if (need != null && needs.turnOf(self) <= lastTurn) {
            queue.retry(need, cell);
        } else if (old != null && needs.turnOf(self) == 0) {
            queue.add(RepairTask.FOLLOW, cell);
        }
    }

    /** Leaves every cell to its first driver again. */
    public void standBack() {
        lastTurn = 0;
        waitAgain();
    }

    /** Gives the drivers ahead their full time again, but keeps the cells that it has taken on. */
    public void waitAgain() {
        stalled = false;
        progressNs = scheduler.nowNs();
    }

    public boolean mayStepInFurther() {
        return lastTurn < Seat.PER_CELL - 1;
    }

    /**
     * Takes on the cells in which this node is one place further back, one call after it finds that none has been mended
     * for this long. All members have then found it, and the first one's swaps do not make the rest wait again.
     */
    public boolean stepInAfter(long patienceNs) {
        if (!stalled) {
            stalled = scheduler.nowNs() - progressNs >= patienceNs;
            return false;
        }
        lastTurn++;
        waitAgain();
        return true;
    }
}
