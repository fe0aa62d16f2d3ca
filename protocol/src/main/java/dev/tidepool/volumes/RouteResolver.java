package dev.tidepool.volumes;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Contacts;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.Submitter;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Asks the catalog for routes, and keeps the cache in step with what it says. */
final class RouteResolver implements Submitter.Locator {
    /** Past this, a look-up is refused at once. A promote's has as much room again. */
    private static final int MAX_LOOK_UPS = 8_192;

    /** The driver asks again twice a second, for as long as a cell stays lost. */
    private static final long LOCATE_TIMEOUT_NS = 450 * Scheduler.MS;

    /** One for a redirect and one for the answer, and the waits for a few nodes that are gone. */
    private static final int QUEUES_IN_A_LOOK_UP = 8;

    /** A member that knows no later location is usually right, and checking its word takes a quorum. */
    private static final int DOUBT_ONE_IN = 4;

    final CatalogClient catalog;
    final Submitter cells;
    final RouteCache routes;
    private final Scheduler scheduler;
    private final Contacts contacts;
    private final Rpc rpc;
    private final Set<Long> soughtPatiently = new HashSet<>();
    private int lookUps;

    RouteResolver(Rpc rpc, Contacts contacts, RouteCache routes, Function<Submitter.Locator, Submitter> path) {
        this.rpc = rpc;
        this.cells = path.apply(this);
        this.catalog = new CatalogClient(rpc, contacts);
        this.scheduler = rpc.scheduler();
        this.contacts = contacts;
        this.routes = routes;
    }

    void lookUp(String name, boolean fresh, Priority priority, long timeoutNs, Consumer<CatalogReply<Entries>> done) {
        if (lookUps >= (priority == Priority.FAILOVER ? 2 : 1) * MAX_LOOK_UPS) {
            scheduler.soon(() ->
                    done.accept(new CatalogReply<>(null, new Effort(0, 0, 1), RetryHints.FULL_MS * Scheduler.MS)));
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
            new LimitedLookUp(scheduler, cells.limiter(), question, timeoutNs, counted).start();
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
        cells.redirect(route, location);
        return route;
    }

    /** A cell follows its copies. If it has left a zone that is now dark, only a long silence would tell. */
    void locateIfLeftBehind(Route route) {
        if (contacts.areAllElsewhere(route.location().nodes())) {
            locate(route, Priority.FAILOVER, false);
        }
    }

    @Override
    public void locate(Route route, Priority priority) {
        meet(route.location());
        contacts.doubtAddresses();
        if (!route.name().startsWith(CellState.SYSTEM_PREFIX)) {
            locate(route, priority, false);
        }
    }

    /** Any member's word will do for a later location or volume. If it has none, or names another cell, it may be behind. */
    private void locate(Route route, Priority priority, boolean fresh) {
        boolean patient = soughtPatiently.add(route.cell());
        // One look-up for each cell lasts this long, or none would end on a slow link.
        long timeoutNs = (patient ? Timeouts.PATIENT_NS : LOCATE_TIMEOUT_NS)
                + QUEUES_IN_A_LOOK_UP * rpc.congestion().latestNs();
        int confirmations = route.confirmations();
        BooleanSupplier isLost = () -> route.confirmations() == confirmations;
        catalog.relocate(route.name(), fresh, priority, timeoutNs, isLost, reply -> {
            if (patient) {
                soughtPatiently.remove(route.cell());
            }
            Entries entries = reply.answer();
            if (entries == null) {
                return;
            }
            Location location = entries.first().location();
            boolean named = entries.first().names(route.cell());
            if (named
                    && location != null
                    && location.generation() > route.location().generation()) {
                meet(location);
                cells.redirect(route, location);
            } else if (!entries.fresh() && !entries.first().succeeds(route.cell(), route.record())) {
                if (!named) {
                    locate(route, priority, true);
                } else if (isLost.getAsBoolean() && rpc.random().nextInt(DOUBT_ONE_IN) == 0) {
                    // In a storm these would slow the promotes, and slower promotes would cause more of them.
                    locate(route, priority == Priority.FAILOVER ? Priority.CLIENT : priority, true);
                }
            } else if (!named) {
                routes.drop(route.name(), route.cell());
                cells.abandon(route.cell());
            }
        });
    }

    @Override
    public void meet(int node) {
        contacts.met(node);
    }

    void meet(Location location) {
        location.nodes().forEach(contacts::met);
    }
}
