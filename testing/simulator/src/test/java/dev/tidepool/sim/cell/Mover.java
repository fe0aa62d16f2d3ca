package dev.tidepool.sim.cell;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.World;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Changes a cell's seats: one, several or all, or renews them in place. It may die at any step, and race others. */
final class Mover {
    private static final long STEP_NS = 150 * Scheduler.MS;

    private final World world;
    private final CellClient client;
    private final List<Integer> nodes;
    private final Consumer<CellState> onSettled;
    private final double deathShare;

    /** The listener hears of each state that 4 of its members have synced, after which former ones may forget it. */
    Mover(World world, CellClient client, List<Integer> nodes, Consumer<CellState> onSettled) {
        this.world = world;
        this.client = client;
        this.nodes = nodes;
        this.onSettled = onSettled;
        this.deathShare = world.noneOrUpTo(0.25);
    }

    void move() {
        run(Transaction.READ, read -> settle(read, () -> offer(read)));
    }

    private void offer(CellState state) {
        var wanted = new ArrayList<>(state.membership().nodes());
        List<Integer> spares =
                nodes.stream().filter(node -> !wanted.contains(node)).toList();
        List<Integer> newcomers = world.pick(world.pick(List.of(0, 1, 1, 1, 2, 7)), spares);
        wanted.removeAll(world.pick(newcomers.size(), wanted));
        wanted.addAll(newcomers);
        boolean renewAll = newcomers.isEmpty() || world.chance(0.3);
        var seats = new ArrayList<Seat>();
        Consumer<Seat> collect = seat -> {
            seats.add(seat);
            if (seats.size() == Seat.PER_CELL) {
                step("offer", () -> reseat(state, seats));
            }
        };
        for (int node : wanted) {
            Seat old = state.membership().seatOf(node);
            if (old != null && !renewAll) {
                collect.accept(old);
                continue;
            }
            ask(node, Consensus.OFFER, new Offer(List.of(), List.of(state)), granted -> {
                Optional<Seat> seat =
                        granted == null ? Optional.empty() : granted.seats().get(0);
                seat.or(() -> Optional.ofNullable(old)).ifPresent(collect);
            });
        }
    }

    private void reseat(CellState state, List<Seat> seats) {
        run(new Action.Reseat(new Membership(state.generation() + 1, seats)), moved -> settle(moved, () -> {}));
    }

    private void settle(CellState state, Runnable then) {
        var seated = new HashSet<Integer>();
        for (int node : state.membership().nodes()) {
            ask(node, Consensus.INSTALL, new Install(List.of(state)), report -> {
                Install.Holding holding =
                        report == null ? null : report.holdings().get(0);
                Violation.unless(holding != Install.Holding.DIVERGED, "node %d has diverged from %s", node, state);
                boolean synced = holding == Install.Holding.SEATED || holding == Install.Holding.AHEAD;
                if (synced && seated.add(node) && seated.size() == Seat.MAJORITY) {
                    onSettled.accept(state);
                    step("install", then);
                }
            });
        }
    }

    private void run(Action action, Consumer<CellState> then) {
        client.submit(new Request(action, Priority.BACKGROUND, STEP_NS), outcome -> {
            if (outcome instanceof Outcome.Answered answered) {
                step(action.readOnly() ? "read" : "reseat", () -> then.accept(answered.state()));
            }
        });
    }

    private <Q extends Writable, R extends Writable> void ask(
            int node, Method<Q, R> method, Q request, Consumer<@Nullable R> done) {
        client.rpc().ask(List.of(node), method, Priority.BACKGROUND, request, STEP_NS, done);
    }

    private void step(String done, Runnable next) {
        if (world.chance(deathShare)) {
            world.reach("mover: died after its " + done);
            client.restart();
        } else {
            next.run();
        }
    }
}
