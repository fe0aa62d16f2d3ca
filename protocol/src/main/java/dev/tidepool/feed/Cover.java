package dev.tidepool.feed;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.topology.NodeInfo;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A check that some nodes are a majority of no cell. Each change then has a voter among the others. If its cell has
 * moved since, a member among the others has noted that it learned the change, or its old row makes the cell doubtful.
 */
final class Cover {

    /** A node that only the reader cannot reach goes on taking seats. */
    private static final long HOLDS_FOR_NS = Scheduler.MINUTE;

    private static final long FAILS_FOR_NS = 5 * Scheduler.SECOND;

    final Set<Integer> nodes;

    /** They must be read. */
    final Set<String> doubtful = new TreeSet<>();

    private final Scheduler scheduler;
    private @Nullable Boolean holds;
    private long endedNs;

    Cover(Inventory inventory, Set<Integer> nodes, String prefix, Runnable done) {
        this.nodes = nodes;
        scheduler = inventory.rpc().scheduler();
        inventory.canDoWithout(nodes, prefix, doubtful::add, result -> {
            holds = result && !mayHaveHeldAWholeCell(inventory.nodes(), nodes);
            endedNs = scheduler.nowNs();
            done.run();
        });
    }

    /** A deleted cell shows in no search. If these were all its members, only their own notes told of its end. */
    private static boolean mayHaveHeldAWholeCell(List<NodeInfo> all, Set<Integer> missed) {
        long racks = all.stream()
                .filter(node -> missed.contains(node.id()))
                .map(NodeInfo::site)
                .distinct()
                .count();
        return missed.size() >= Seat.PER_CELL && (racks > 1 || 2 * missed.size() >= all.size());
    }

    boolean holdsFor(Set<Integer> missed) {
        return Boolean.TRUE.equals(holds) && nodes.containsAll(missed);
    }

    boolean hasFailed() {
        return Boolean.FALSE.equals(holds);
    }

    /** Whether another check, of these nodes, would be wasted. */
    boolean servesFor(Set<Integer> missed) {
        long ageNs = scheduler.nowNs() - endedNs;
        return holds == null || (holds ? holdsFor(missed) && ageNs < HOLDS_FOR_NS : ageNs < FAILS_FOR_NS);
    }
}
