package dev.tidepool.roster;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.gossip.Pull;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Whether a node has compared rosters with a majority of one cell, since it last had cause to doubt its bars there. The
 * nodes of a {@link BarCheck} may all be twins or old disks from elsewhere, but a cell has at most one of those. See
 * journal/bars-by-cell.md.
 */
public final class CellCheck {
    /** Some 600 KiB. Beyond that one doubt stands for all cells, which costs one more pull from each partner. */
    private static final int MAX_CELLS = 8_192;

    /** So many new seats are worth a pull from every partner. */
    private static final int CELLS_WORTH_A_SWEEP = MAX_CELLS / 4;

    private static final long SWEEP_PAUSE_NS = 10 * Scheduler.MS;

    private final int self;
    private final RosterView view;
    private final Pull pull;
    private final Scheduler scheduler;
    private Supplier<List<Integer>> partners = List::of;

    /** By cell, the number of its last doubt. */
    private final Map<Long, Long> doubted = new HashMap<>();

    /** By node, the number of the last doubt before a pull that succeeded. So one pull serves all cells that it shares. */
    private final Map<Integer, Long> level = new HashMap<>();

    private final Set<Integer> pulling = new HashSet<>();
    private long doubts;
    private long allDoubted;

    /** The number of the last doubt before the latest sweep began. */
    private long swept;

    private boolean sweeping;

    CellCheck(int self, RosterView view, Pull pull, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.self = self;
        this.view = view;
        this.pull = pull;
    }

    /** The roster is made before the rows are read. */
    public void sweepAmong(Supplier<List<Integer>> nodes) {
        partners = nodes;
    }

    void doubt(long cell) {
        doubted.put(cell, ++doubts);
        if (doubted.size() > MAX_CELLS) {
            doubtAll();
        }
    }

    void doubtAll() {
        doubted.clear();
        allDoubted = ++doubts;
    }

    /** For an attach. If it has to wait, this pulls from the members that it waits for. */
    public boolean holdsUp(long cell, List<Integer> members) {
        long doubt = doubted.getOrDefault(cell, allDoubted);
        int compared = 1;
        var missing = new ArrayList<Integer>(0);
        for (int i = 0; i < members.size() && doubt != 0 && compared < Seat.MAJORITY; i++) {
            int node = members.get(i);
            if (node != self && view.isMember(node)) {
                if (level.getOrDefault(node, 0L) < doubt) {
                    missing.add(node);
                } else {
                    compared++;
                }
            }
        }
        if (doubt == 0 || compared >= Seat.MAJORITY) {
            return false;
        }
        for (int node : missing) {
            if (pulling.add(node)) {
                pullFrom(node, isLevel -> pulling.remove(node));
            }
        }
        return true;
    }

    /** After a start or many new seats, pulls from all partners at leisure, so that no attach has to wait for that. */
    void sweepIfDue() {
        if (!sweeping && (swept < allDoubted || doubted.size() >= CELLS_WORTH_A_SWEEP)) {
            sweeping = true;
            swept = doubts;
            sweep(partners.get().iterator());
        }
    }

    private void sweep(Iterator<Integer> left) {
        while (left.hasNext()) {
            int node = left.next();
            if (view.isMember(node) && level.getOrDefault(node, 0L) < swept) {
                pullFrom(node, isLevel -> scheduler.after(SWEEP_PAUSE_NS, () -> sweep(left)));
                return;
            }
        }
        sweeping = false;
        // One doubt now stands for the earlier ones. It is no earlier than any of them, and most partners are level
        // with it.
        if (doubted.size() >= CELLS_WORTH_A_SWEEP) {
            allDoubted = Math.max(allDoubted, swept);
            doubted.values().removeIf(doubt -> doubt <= allDoubted);
        }
        sweepIfDue();
    }

    /** {@code done} hears whether the roster now has all that the node's had. */
    void pullFrom(int node, Consumer<Boolean> done) {
        long before = doubts;
        pull.from(node, false, result -> {
            if (result == Pull.Result.LEVEL) {
                level.merge(node, before, Math::max);
            }
            done.accept(result == Pull.Result.LEVEL);
        });
    }
}
