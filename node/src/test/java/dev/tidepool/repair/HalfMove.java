package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Offer;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.repair.sync.StateRelay;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A move of all seven seats that is decided and not installed. The former members cannot reach the newcomers, even
 * through a third node, and the driver is gone. All other links work.
 */
public final class HalfMove {
    private static final int DRIVER = -77;

    public final List<Integer> former;
    public final List<Integer> newcomers;
    public final CellState decided;

    private final Pool pool;

    /** The actions are decided between the offers and the move, so the newcomers know nothing of them. */
    public HalfMove(Pool pool, CellState before, Action... meanwhile) {
        this.pool = pool;
        former = before.membership().nodes();
        newcomers = pool.running.keySet().stream()
                .filter(node -> !former.contains(node))
                .limit(Seat.PER_CELL)
                .toList();
        List<Seat> seats = newcomers.stream()
                .map(node -> pool.offer(node, new Offer(List.of(), List.of(before))))
                .toList();
        pool.network.cut(from -> from == DRIVER || former.contains(from), newcomers::contains);
        pool.network.cutMethod(StateRelay.METHOD.code());
        SimHost host = pool.network.start(DRIVER);
        var driver = new Driver(new Rpc(host, host, new SplittableRandom(1)), (route, priority) -> {});
        var route = new Route(before);
        for (Action action : meanwhile) {
            decide(driver, route, action);
        }
        decided = decide(driver, route, new Action.Reseat(new Membership(before.generation() + 1, seats)));
        pool.clock.runFor(SECOND / 10);
        host.kill();
    }

    private CellState decide(Driver driver, Route route, Action action) {
        Outcome outcome = pool.await(done -> driver.submit(route, Request.of(action, SECOND), done));
        return ((Outcome.Answered) outcome).state();
    }

    /** How many of the newcomers know of the move. */
    public long installed() {
        return IntStream.range(0, Seat.PER_CELL)
                .mapToObj(i -> pool.at(newcomers.get(i)).node().replicas().state(decided.cell()))
                .filter(state -> state != null && state.slot() >= decided.slot())
                .count();
    }
}
