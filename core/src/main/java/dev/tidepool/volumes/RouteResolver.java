package dev.tidepool.volumes;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Contacts;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Location;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.limiter.ClientLimiter;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import java.util.function.Consumer;

/** Asks the catalog for routes, and keeps the cache in step with what it says. */
final class RouteResolver {
    /** Past this, a look-up is refused at once. A promote's has as much room again. */
    private static final int MAX_LOOK_UPS = 8_192;

    private static final long FULL_RETRY_NS = 50 * Scheduler.MS;

    final CatalogClient catalog;
    final RouteCache routes;
    private final Scheduler scheduler;
    private final Contacts contacts;
    private final ClientLimiter limiter;
    private int lookUps;

    RouteResolver(Rpc rpc, Contacts contacts, RouteCache routes, ClientLimiter limiter) {
        this.limiter = limiter;
        this.catalog = new CatalogClient(rpc, contacts);
        this.scheduler = rpc.scheduler();
        this.contacts = contacts;
        this.routes = routes;
    }

    void lookUp(String name, boolean fresh, Priority priority, long timeoutNs, Consumer<CatalogReply<Entries>> done) {
        if (lookUps >= (priority == Priority.FAILOVER ? 2 : 1) * MAX_LOOK_UPS) {
            scheduler.soon(() -> done.accept(new CatalogReply<>(null, new Effort(0, 0, 1), FULL_RETRY_NS)));
            return;
        }
        lookUps++;
        Consumer<CatalogReply<Entries>> counted = reply -> {
            lookUps--;
            done.accept(reply);
        };
        LimitedLookUp.Question question =
                (leftNs, then) -> catalog.lookUp(List.of(name), fresh, priority, leftNs, then);
        if (priority == Priority.CLIENT) {
            new LimitedLookUp(scheduler, limiter, question, timeoutNs, counted).start();
        } else {
            question.ask(timeoutNs, counted);
        }
    }

    /** The route to this cell, which becomes the cached one. A wrong guess costs a look-up at the next request. */
    Route adopt(String name, Location location) {
        meet(location);
        Route route = routes.get(name);
        if (route == null || route.cell() != location.cell()) {
            route = new Route(name, location, null);
            routes.put(route);
        }
        route.moveTo(location);
        return route;
    }

    void doubtAddresses() {
        contacts.doubtAddresses();
    }

    void meet(Location location) {
        location.nodes().forEach(contacts::met);
    }
}
