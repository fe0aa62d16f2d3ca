package dev.tidepool.repair;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import java.util.Objects;

/** Decides which chore, if any, a row is for this node. */
final class Triage {
    private final int self;
    private final Scheduler scheduler;
    private final Outlook outlook;
    private final Planner planner;
    private final Agenda agenda;

    /** This node drives the cells in which its turn is no later than this. */
    private int lastTurn;

    private long progressNs;
    private boolean stalled;

    Triage(int self, Scheduler scheduler, Outlook outlook, Planner planner, Agenda agenda) {
        this.self = self;
        this.scheduler = scheduler;
        this.outlook = outlook;
        this.planner = planner;
        this.agenda = agenda;
    }

    /** Puts the cell on the agenda, if it needs a swap and it is this node's turn. */
    boolean takesOn(long cell, Checkup checkup) {
        Chore need = checkup.need();
        if (need == null || checkup.turnOf(self) > lastTurn) {
            return false;
        }
        agenda.add(need, cell);
        return true;
    }

    void considerMoving(CellState state) {
        if (planner.move(state, outlook.now()) != null) {
            agenda.add(Chore.REBALANCE, state.cell());
        }
    }

    /** A row met in a pass that has no state, no seat, or a cell that is deleted. */
    void foundOdd(long cell, Replica replica) {
        CellState state = replica.state();
        if (state == null || state.deleted()) {
            agenda.add(Chore.RETIRE, cell);
        }
        if (state != null && replica.seat(self) == null) {
            agenda.add(replica.hasOpenOffer() ? Chore.FOLLOW_UP : Chore.RETIRE, cell);
        } else if (state != null) {
            takesOn(cell, new Checkup(state, outlook.now()));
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
            agenda.remove(Chore.RETIRE, cell); // A pointer's time runs from the last change of seats that it saw.
            agenda.remove(Chore.FOLLOW_UP, cell);
        }
        if (state.deleted()) {
            agenda.add(Chore.RETIRE, cell);
        }
        if (after.seat(self) == null) {
            agenda.add(Chore.FOLLOW_UP, cell);
            return;
        }
        var checkup = new Checkup(state, outlook.now());
        Chore need = checkup.need();
        if (old != null && reseated && need == null && new Checkup(old, outlook.now()).need() != null) {
            progressNs = scheduler.nowNs();
        }
        if (need != null && checkup.turnOf(self) <= lastTurn) {
            // Not at once: if this node's beliefs lag, the same swap would otherwise repeat at full speed.
            agenda.add(need.again(), cell);
        } else if (old != null && checkup.turnOf(self) == 0) {
            agenda.add(Chore.FOLLOW, cell);
        }
    }

    /** Leaves every cell to its first driver again. */
    void standBack() {
        lastTurn = 0;
        stalled = false;
        progressNs = scheduler.nowNs();
    }

    boolean mayStepInFurther() {
        return lastTurn < Seat.PER_CELL - 1;
    }

    /**
     * Takes on the cells in which this node is one place further back, one call after it finds that none has been mended
     * for this long. All members have then found it, and the first one's swaps do not make the rest wait again.
     */
    boolean stepInAfter(long patienceNs) {
        if (!stalled) {
            stalled = scheduler.nowNs() - progressNs >= patienceNs;
            return false;
        }
        stalled = false;
        lastTurn++;
        progressNs = scheduler.nowNs();
        return true;
    }
}
