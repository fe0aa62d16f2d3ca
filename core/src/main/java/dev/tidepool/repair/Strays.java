package dev.tidepool.repair;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Seats granted for a creation whose state never came. They bear no name to ask the catalog about. But a cell enters
 * the catalog only once four nodes hold its state, so if all but three say that they have none, it never did.
 */
final class Strays {
    private static final long GATHER_NS = Scheduler.SECOND;

    /** Those past it are found again by the scrub. */
    private static final int MAX_CELLS = 4_096;

    private final Parts parts;
    private final Set<Long> waiting = new LinkedHashSet<>();
    private boolean searching;

    Strays(Parts parts) {
        this.parts = parts;
    }

    void add(long cell) {
        if (waiting.size() < MAX_CELLS) {
            waiting.add(cell);
        }
        searchSoon();
    }

    private void searchSoon() {
        if (!searching && !waiting.isEmpty()) {
            searching = true;
            parts.rpc().scheduler().after(GATHER_NS, () -> {
                List<Compare.Known> cells = waiting.stream()
                        .map(cell -> new Compare.Known(cell, -1))
                        .toList();
                waiting.clear();
                askNext(cells, parts.roster().view().nodeIds().iterator(), 0);
            });
        }
    }

    private void askNext(List<Compare.Known> cells, Iterator<Integer> nodes, int silent) {
        boolean conclusive = silent < Seat.MAJORITY && parts.roster().ready();
        if (conclusive && nodes.hasNext()) {
            Compare.pull(
                    parts.rpc(),
                    nodes.next(),
                    cells,
                    state -> parts.replicas().catchUp(state.cell(), state),
                    all -> askNext(cells, nodes, silent + (all ? 0 : 1)));
            return;
        }
        for (Compare.Known known : cells) {
            if (conclusive && parts.replicas().state(known.cell()) == null) {
                parts.replicas().drop(known.cell());
            }
        }
        searching = false;
        searchSoon();
    }
}
