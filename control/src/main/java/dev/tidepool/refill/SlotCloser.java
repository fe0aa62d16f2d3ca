package dev.tidepool.refill;

import dev.tidepool.cell.CellState;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.WorkWindow;
import dev.tidepool.rpc.Rpc;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Has the slots decided in which a half-voted swap stands in the way of a refill. It writes, since a read may pass a vote
 * by, and since only a write hands the swap's newcomers the state with which they can be the next claim's partners.
 */
final class SlotCloser {
    private final Driver driver;
    private final Rpc rpc;
    private final WorkWindow window;
    private final Consumer<CellState> onClosed;
    private final Set<Long> cells = new HashSet<>(0);

    SlotCloser(Driver driver, Rpc rpc, WorkWindow window, Consumer<CellState> onClosed) {
        this.driver = driver;
        this.rpc = rpc;
        this.window = window;
        this.onClosed = onClosed;
    }

    void closeSlotAfter(CellState state) {
        if (cells.add(state.cell())) {
            window.add(WorkWindow.Rank.NO_SLACK, ended -> write(state, ended));
        }
    }

    private void write(CellState state, Runnable ended) {
        long id = rpc.random().nextLong() | 1;
        driver.submit(new Route(state), Request.closingSlotAfter(state, Timeouts.USUAL_NS, id), outcome -> {
            ended.run();
            cells.remove(state.cell());
            if (outcome instanceof Outcome.Answered answered) {
                onClosed.accept(answered.state());
            }
        });
    }
}
