package dev.tidepool.roster;

import dev.tidepool.cell.Seat;
import dev.tidepool.gossip.Pull;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Whether a node has compared rosters with a majority of one cell, since it last had cause to doubt its bars there. The
 * nodes of a {@link BarCheck} may all be twins or old disks from elsewhere, but a cell has at most one of those. See
 * journal/bars-by-cell.md.
 */
public final class CellCheck {
    /** Some 600 KiB. Beyond that one doubt stands for all cells, which costs one more pull from each partner. */
    private static final int MAX_CELLS = 8_192;

    private final int self;
    private final RosterView view;
    private final Pull pull;

    /** By cell, the number of its last doubt. */
    private final Map<Long, Long> doubted = new HashMap<>();

    /** By node, the number of the last doubt before a pull that succeeded. So one pull serves all cells that it shares. */
    private final Map<Integer, Long> level = new HashMap<>();

    private final Set<Integer> pulling = new HashSet<>();
    private long doubts;
    private long allDoubted;

    CellCheck(int self, RosterView view, Pull pull) {
        this.self = self;
        this.view = view;
        this.pull = pull;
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
        List<Integer> others = members.stream()
                .filter(node -> node != self && view.isMember(node))
                .toList();
        List<Integer> missing = others.stream()
                .filter(node -> level.getOrDefault(node, 0L) < doubt)
                .toList();
        if (doubt == 0 || others.size() - missing.size() + 1 >= Seat.MAJORITY) {
            return false;
        }
        for (int node : missing) {
            if (pulling.add(node)) {
                pullFrom(node, isLevel -> pulling.remove(node));
            }
        }
        return true;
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
