package dev.tidepool.access;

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
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Has the node's own driver finish a slot that holds up a caller who gets no ballot. A read does that. */
public final class SlotFinisher implements LongConsumer {
    /** The slot's proposer is usually alive. Each of the 7 members waits one to five times this. */
    private static final long GRACE_NS = 20 * Scheduler.MS;

    private static final int MAX_CELLS = 256;

    private final Replicas replicas;
    private final Driver driver;
    private final Rpc rpc;
    private final Set<Long> cells = new HashSet<>();

    public SlotFinisher(Replicas replicas, Driver driver, Rpc rpc) {
        this.replicas = replicas;
        this.driver = driver;
        this.rpc = rpc;
    }

    @Override
    public void accept(long cell) {
        if (cells.size() < MAX_CELLS && cells.add(cell)) {
            CellState before = replicas.state(cell);
            rpc.scheduler().after(GRACE_NS + rpc.random().nextLong(4 * GRACE_NS), () -> finishIfStillAt(cell, before));
        }
    }

    private void finishIfStillAt(long cell, @Nullable CellState before) {
        CellState state = replicas.state(cell);
        if (state == null || before == null || state.slot() != before.slot()) {
            cells.remove(cell);
        } else {
            driver.submit(
                    new Route(state), Request.of(Transaction.READ, Timeouts.SHORT_NS), outcome -> cells.remove(cell));
        }
    }
}
