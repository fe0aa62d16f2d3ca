package dev.tidepool.sim.cell;

import dev.tidepool.cell.CellState;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.Submitter;
import dev.tidepool.retry.KeyedWrite;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.sim.check.OrderJudge;
import dev.tidepool.sim.check.Traffic;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import dev.tidepool.testing.Callers;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A process that asks one cell. It starts with any location and record that the cell ever had. */
final class CellClient implements Traffic.Client {
    final int id;
    private final World world;
    private final Supplier<CellState> discovery;
    private final OrderJudge order;

    /** As repair does, and a gateway below level 7. */
    private final boolean proposes;

    private Wires.Port port;
    private Rpc rpc;
    private Submitter driver;
    private Route route;

    CellClient(World world, int id, boolean proposes, OrderJudge order, Supplier<CellState> discovery) {
        this.id = id;
        this.world = world;
        this.proposes = proposes;
        this.order = order;
        this.discovery = discovery;
        restart();
    }

    /** Its requests under way are never answered, though their messages travel on. */
    void restart() {
        port = world.wires.start(id);
        rpc = port.newRpc();
        Submitter.Locator locator =
                (lost, priority) -> driver.redirect(lost, discovery.get().location());
        driver = proposes ? new Driver(rpc, locator) : Callers.on(rpc, locator);
        forgetRoute();
    }

    void forgetRoute() {
        CellState found = discovery.get();
        route = new Route(found.name(), found.location(), found.record());
    }

    void pauseFor(long durationNs) {
        port.loop.pause();
        world.clock.after(durationNs, port.loop::resume);
    }

    Rpc rpc() {
        return rpc;
    }

    @Override
    public void submit(CellState volume, Request request, Consumer<Outcome> done) {
        submit(request, done);
    }

    void submit(Request request, Consumer<Outcome> done) {
        port.loop.after(0, () -> {
            order.submitted(driver, request);
            if (request.key() == null || !proposes) {
                driver.submit(route, request, outcome -> {
                    order.told(request, outcome);
                    done.accept(outcome);
                });
            } else {
                new KeyedWrite(rpc, target(), request, done).start();
            }
        });
    }

    private KeyedWrite.Target target() {
        return new KeyedWrite.Target(
                (request, done) -> {
                    Request.Key key = request.key();
                    if (key != null && key.absentFrom() != null) {
                        world.reach("a member ruled out a forgotten key");
                    }
                    driver.submit(route, request, done);
                },
                () -> route.state());
    }
}
