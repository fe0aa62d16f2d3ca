package dev.tidepool.creation;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the cell that has a name whether its volume is still there. A deleter that dies halfway leaves the name taken. */
final class Incumbents {

    private final Rpc rpc;
    private final CatalogClient catalog;
    private @Nullable Driver driver;

    enum State {
        ALIVE,
        /** Its name has been freed, or a try at that has failed. */
        DELETED,
        SILENT
    }

    Incumbents(Rpc rpc, CatalogClient catalog) {
        this.catalog = catalog;
        this.rpc = rpc;
    }

    void ask(String name, Location location, Priority priority, long timeoutNs, Consumer<State> done) {
        if (driver == null) {
            driver = new Driver(rpc, (route, urgency) -> {}); // The catalog has just given the location.
        }
        // Behind client traffic, a read may queue for long.
        // A cell that has no quorum holds up only the answer that it exists.
        long patienceNs = priority == Priority.BACKGROUND ? timeoutNs : Math.min(timeoutNs, Timeouts.BUSY_NS);
        var read = new Request(Transaction.READ, priority, patienceNs);
        driver.submit(new Route(name, location, null), read, outcome -> {
            if (!(outcome instanceof Outcome.Answered answered)) {
                done.accept(State.SILENT);
            } else if (answered.state().deleted()) {
                catalog.settle(answered.state(), priority, timeoutNs, (fate, heir) -> done.accept(State.DELETED));
            } else {
                done.accept(State.ALIVE);
            }
        });
    }
}
