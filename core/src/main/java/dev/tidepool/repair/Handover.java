package dev.tidepool.repair;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells nodes of the swaps that they missed. Their old seats look healthy to them, so they have no reason to ask, and
 * would go on counting cells that they have left.
 */
final class Handover {
    /** For each node, about 3 MB. The scrub finds those past it. */
    private static final int MAX_OWED = 32_768;

    private static final long RETRY_NS = 2 * Scheduler.SECOND;

    /** Hundreds of drivers may owe one node, so they spread out, and up to 16 times as widely if it is silent. */
    private static final long SPREAD_NS_PER_NODE = 5 * Scheduler.MS;

    private static final int MAX_DOUBLINGS = 4;
    private static final long BATCH_PAUSE_NS = 2 * Scheduler.MS;
    private static final long ASK_NS = Scheduler.SECOND;

    /** The state that passes this is the batch's last, so a batch of small ones fits a datagram. */
    private static final int BATCH_BYTES = 1_000;

    /** A node that returns compares all its cells. It can miss only the swaps made before its return was known. */
    private static final long KEEP_FOR_ABSENT_NS = 6 * Scheduler.SECOND;

    private final Parts parts;
    private final Outlook outlook;
    private final Budget budget;
    private final Rests rests;
    private final Scheduler scheduler;

    /** By node: the cells, and when each was missed. A node with an entry always has a timer or a request under way. */
    private final Map<Integer, LinkedHashMap<Long, Long>> owed = new HashMap<>();

    Handover(Parts parts, Outlook outlook, Budget budget, Rests rests) {
        this.parts = parts;
        this.outlook = outlook;
        this.budget = budget;
        this.rests = rests;
        scheduler = parts.rpc().scheduler();
    }

    void owe(int node, long cell) {
        LinkedHashMap<Long, Long> cells = owed.get(node);
        if (cells == null) {
            cells = new LinkedHashMap<>();
            owed.put(node, cells);
            deliverLater(node, cells, 0);
        }
        if (cells.size() < MAX_OWED) {
            cells.put(cell, scheduler.nowNs());
        }
    }

    private void deliverLater(int node, Map<Long, Long> cells, int misses) {
        long spreadNs = parts.rpc().random().nextLong(1 + outlook.now().usableCount() * SPREAD_NS_PER_NODE);
        long pauseNs = RETRY_NS + (spreadNs << Math.min(Math.max(0, misses - 1), MAX_DOUBLINGS));
        scheduler.after(pauseNs, () -> deliver(node, cells, misses));
    }

    private void deliver(int node, Map<Long, Long> cells, int misses) {
        // From behind a cut every node looks absent, and none of them will compare.
        boolean absent = !outlook.now().isUp(node);
        if (absent && !outlook.now().cutOff()) {
            cells.values().removeIf(missedNs -> scheduler.nowNs() - missedNs >= KEEP_FOR_ABSENT_NS);
        }
        boolean waits = absent || budget.storm() || rests.shuns(node);
        List<CellState> states = waits ? List.of() : nextBatch(cells);
        if (cells.isEmpty()) {
            owed.remove(node);
        } else if (waits) {
            deliverLater(node, cells, misses);
        } else {
            long sentNs = scheduler.nowNs();
            parts.rpc()
                    .ask(List.of(node), Consensus.INSTALL, Priority.BACKGROUND, new Install(states), ASK_NS, report -> {
                        if (report == null) {
                            rests.missed(node, sentNs);
                            deliverLater(node, cells, misses + 1);
                        } else {
                            states.forEach(state -> cells.computeIfPresent(
                                    state.cell(), (cell, missedNs) -> missedNs - sentNs > 0 ? missedNs : null));
                            rests.restIfSwamped(node);
                            scheduler.after(BATCH_PAUSE_NS, () -> deliver(node, cells, 0));
                        }
                    });
        }
    }

    private List<CellState> nextBatch(Map<Long, Long> cells) {
        var states = new ArrayList<CellState>();
        var size = new WireWriter();
        for (Iterator<Long> each = cells.keySet().iterator(); each.hasNext() && size.size() < BATCH_BYTES; ) {
            CellState state = parts.replicas().state(each.next());
            if (state == null) {
                each.remove();
            } else {
                states.add(state);
                size.value(state);
            }
        }
        return states;
    }
}
