package dev.tidepool.repair.batch;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.env.Scheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * The cells in which another driver has just bid higher than this node. Drivers that outbid each other in turn can keep a
 * cell short for seconds, so the lower one gives way.
 */
public final class RivalSwaps {
    /** A driver that is at work on a cell asks its members about this often on crowded cores. */
    private static final long AT_WORK_NS = Scheduler.SECOND;

    /** Beside a swamped member, a rival rests for seconds between its steps. */
    public static final int MOST_TURNS = 4;

    /** A rival that cannot reach a quorum may go on asking for ever. */
    private static final int MOST_YIELDS = 8;

    private final Scheduler scheduler;
    private final Map<Long, Bid> highest = new HashMap<>(0);

    private static final class Bid {
        long slot = -1;
        Ballot ballot = Ballot.NONE;
        boolean isOwn;
        long heardNs;
        int yields;
    }

    public RivalSwaps(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** This node bids for the slot after the state. */
    public void bid(CellState state, Ballot ballot) {
        note(state.cell(), state.slot() + 1, ballot, true);
    }

    /** Some driver, which may be this node, has asked it for a promise or a vote. */
    void heard(long cell, long slot, Ballot ballot) {
        note(cell, slot, ballot, false);
    }

    /**
     * Returns whether this node is to leave the slot after the state alone for a moment. Each such answer is counted.
     *
     * @param turns how long a silent rival is awaited, in seconds
     */
    public boolean giveWay(CellState state, int turns) {
        Bid bid = highest.get(state.cell());
        return bid != null
                && !bid.isOwn
                && bid.slot > state.slot()
                && ageNs(bid) < turns * AT_WORK_NS
                && bid.yields++ < turns * MOST_YIELDS;
    }

    private void note(long cell, long slot, Ballot ballot, boolean isOwn) {
        if (highest.isEmpty()) {
            scheduler.after(AT_WORK_NS, this::dropOld);
        }
        Bid bid = highest.computeIfAbsent(cell, first -> new Bid());
        int order = slot == bid.slot ? ballot.compareTo(bid.ballot) : Long.compare(slot, bid.slot);
        if (order > 0) {
            bid.slot = slot;
            bid.ballot = ballot;
            bid.isOwn = isOwn;
        }
        if (order >= 0) {
            bid.heardNs = scheduler.nowNs();
        }
    }

    private void dropOld() {
        highest.values().removeIf(bid -> ageNs(bid) >= MOST_TURNS * AT_WORK_NS);
        if (!highest.isEmpty()) {
            scheduler.after(AT_WORK_NS, this::dropOld);
        }
    }

    private long ageNs(Bid bid) {
        return scheduler.nowNs() - bid.heardNs;
    }
}
