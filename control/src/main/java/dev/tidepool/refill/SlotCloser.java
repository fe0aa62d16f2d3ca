package dev.tidepool.refill;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.RequestWindow;
import dev.tidepool.rpc.Rpc;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has the slots decided in which a half-voted swap would end a refill, unless that swap would end the cell too. */
final class SlotCloser {
    private static final int CELLS_AT_ONCE = 64;

    private final Driver driver;
    private final Rpc rpc;
    private final RequestWindow window;
    private final Consumer<CellState> onClosed;
    private final Set<Long> cells = new HashSet<>(0);

    SlotCloser(Driver driver, Rpc rpc, Consumer<CellState> onClosed) {
        this.driver = driver;
        this.rpc = rpc;
        window = new RequestWindow(rpc.scheduler(), CELLS_AT_ONCE);
        this.onClosed = onClosed;
    }

    /**
     * @param left the seats of the swap's {@link Membership}, less those whose fills it would end
     * @param isAwaited whether a try that has failed is worth another
     */
    void closeSlotAfter(CellState state, List<Seat> left, BooleanSupplier isAwaited) {
        Runnable again = () -> {
            if (isAwaited.getAsBoolean()) {
                closeSlotAfter(state, left, isAwaited);
            }
        };
        if (left.size() >= Seat.MAJORITY && cells.add(state.cell())) {
            window.add(false, Timeouts.SHORT_NS, ended -> new Closing(state, ended, again).poll(left));
        }
    }

    private final class Closing {
        private final CellState state;
        private final Runnable ended;
        private final Runnable again;
        private int unheard;
        private int alive;

        Closing(CellState state, Runnable ended, Runnable again) {
            this.again = again;
            this.state = state;
            this.ended = ended;
        }

        /** A node that has just started knows nothing of who is up, so the swap's members must answer for themselves. */
        void poll(List<Seat> seats) {
            unheard = seats.size();
            var install = new Install(List.of(state));
            long timeoutNs = rpc.answerTimes().patienceNs(Timeouts.SILENT_NS);
            for (Seat seat : seats) {
                rpc.ask(
                        List.of(seat.node()),
                        Consensus.INSTALL,
                        Priority.CLIENT,
                        install,
                        timeoutNs,
                        report -> heard(
                                report != null && report.holdings().stream().anyMatch(held -> has(seat, held))));
            }
        }

        /** A seat that was offered is none of the present state's. */
        private boolean has(Seat seat, Install.Holding holding) {
            return holding.isUpToDate()
                    || (holding == Install.Holding.UNSEATED
                            && !state.membership().seats().contains(seat));
        }

        private void heard(boolean isAlive) {
            unheard--;
            if (isAlive && ++alive == Seat.MAJORITY) {
                write();
            } else if (unheard == 0 && alive < Seat.MAJORITY) {
                end(null);
            }
        }

        /** A read may pass a vote by, and would not hand the newcomers the state with which they can be partners. */
        private void write() {
            long id = rpc.random().nextLong() | 1;
            driver.submit(
                    new Route(state),
                    Request.closingSlotAfter(state, rpc.answerTimes().patienceNs(Timeouts.USUAL_NS), id),
                    outcome -> end(outcome instanceof Outcome.Answered answered ? answered.state() : null));
        }

        private void end(@Nullable CellState closed) {
            cells.remove(state.cell());
            ended.run();
            if (closed != null) {
                onClosed.accept(closed);
            } else {
                rpc.scheduler().after(Pauses.BACKGROUND_GATHER_NS, again);
            }
        }
    }
}
