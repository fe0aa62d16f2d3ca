package dev.tidepool.legacy;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Rpc;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/** Has the node's own driver finish a slot that holds up a caller, or learn one that a caller cannot prove. A read does both. */
final class SlotFinisher implements LongConsumer {
    /** The slot's proposer is usually alive. Each of the 7 members waits one to five times this. */
    private static final long GRACE_NS = 20 * Scheduler.MS;

    private static final int MAX_CELLS = 256;

    /** About 5 MiB. A storm of callers that bring no proofs leaves this many slots to learn. */
    private static final int MAX_WAITING = 65_536;

    private final Replicas replicas;
    private final Driver driver;
    private final Rpc rpc;
    private final Set<Long> cells = new HashSet<>();

    /** The slot at which each of the further cells was. */
    private final Map<Long, Long> waiting = new LinkedHashMap<>();

    SlotFinisher(Replicas replicas, Driver driver, Rpc rpc) {
        this.replicas = replicas;
        this.driver = driver;
        this.rpc = rpc;
    }

    @Override
    public void accept(long cell) {
        if (waiting.size() < MAX_WAITING && !cells.contains(cell)) {
            waiting.put(cell, replicas.slot(cell));
            startNext();
        }
    }

    private void startNext() {
        for (var oldestFirst = waiting.entrySet().iterator();
                oldestFirst.hasNext() && cells.size() < MAX_CELLS;
                oldestFirst.remove()) {
            Map.Entry<Long, Long> next = oldestFirst.next();
            long cell = next.getKey();
            long slot = next.getValue();
            if (replicas.slot(cell) == slot) {
                cells.add(cell);
                rpc.scheduler()
                        .after(GRACE_NS + rpc.random().nextLong(4 * GRACE_NS), () -> finishIfStillAt(cell, slot));
            }
        }
    }

    private void finishIfStillAt(long cell, long slot) {
        CellState state = replicas.state(cell);
        if (state == null || state.slot() != slot) {
            end(cell);
            return;
        }
        var route = new Route(state);
        driver.submit(route, Request.of(Transaction.READ, Timeouts.SHORT_NS), outcome -> {
            if (replicas.canVote()) {
                replicas.catchUp(cell, route.state());
            }
            end(cell);
        });
    }

    private void end(long cell) {
        cells.remove(cell);
        startNext();
    }
}
