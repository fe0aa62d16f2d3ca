package dev.tidepool.volumes;

import dev.tidepool.caller.Caller;
import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.Submitter;
import dev.tidepool.driver.Trail;
import dev.tidepool.env.Claims;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Names;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs requests against volumes by name, for one party. Idle, it has no timer unless {@link #keepFresh} was called.
 *
 * <p>"No such volume" is {@link Outcome.NotApplied} with {@link Outcome.Reason#GONE}, and is linearizable. The verdict
 * {@link Verdict#DELETED} is never passed on. Neither that nor the answer to an {@link Action.Delete} comes before
 * the name is free again.
 */
public final class Volumes {
    /** For volumes that the party does not hold. */
    public static final int DEFAULT_CACHED_ROUTES = 4_096;

    /** Full keys, and receipts that hold what was read of them. Only receipts with many objects take more. */
    private static final int LARGE_ROUTE_BYTES = 3 * CellState.MAX_VOLUME_KEY_BYTES;

    /** 4 million held copies then cost the cluster under 7,000 look-ups a second. */
    public static final long DEFAULT_REFRESH_NS = 600 * Scheduler.SECOND;

    private final Rpc rpc;
    private final Submitter cells;
    private final RouteCache routes;
    private final RouteResolver resolver;
    private final AttachGuard attaches;
    private final WriteOrder order = new WriteOrder();
    private FailoverListener failovers = (waitNs, answered) -> {};
    private @Nullable SlowPromotes slow;
    private @Nullable RecordGuard guard;
    private @Nullable Refresher refresher;

    /** Hears of each promote, after its caller has. A refusal is an answer, and so is "no such volume". */
    public interface FailoverListener {
        void ended(long waitNs, boolean answered);
    }

    /** For a caller: a storage server, a gateway or a program. */
    public Volumes(Rpc rpc, Contacts contacts) {
        this(rpc, contacts, DEFAULT_CACHED_ROUTES);
    }

    public Volumes(Rpc rpc, Contacts contacts, int cachedRoutes) {
        this(rpc, contacts, cachedRoutes, locator -> new Caller(rpc, locator));
    }

    public Volumes(Rpc rpc, Contacts contacts, int cachedRoutes, Function<Submitter.Locator, Submitter> path) {
        this.rpc = rpc;
        this.routes = new RouteCache(cachedRoutes);
        this.resolver = new RouteResolver(rpc, contacts, routes, path);
        this.cells = resolver.cells;
        this.attaches = new AttachGuard(rpc, contacts, routes);
    }

    /** Keeps fewer routes if their states could take more than this. Call it before any request. */
    public void cacheAtMost(long bytes) {
        routes.keepAtMost((int) Math.min(Integer.MAX_VALUE, bytes / LARGE_ROUTE_BYTES));
    }

    /**
     * Calls {@code done} once, and never from within this call.
     *
     * @throws IllegalArgumentException if the name is not a valid one, or the action is too large
     */
    public void submit(String name, Request request, Consumer<Outcome> done) {
        if (!Claims.reach(rpc.claims(), name) || CredentialGuard.forbids(rpc.claims(), request.action())) {
            rpc.scheduler().soon(() -> done.accept(new Outcome.NotApplied(Outcome.Reason.FORBIDDEN, 0, Effort.NONE)));
            return;
        }
        Route route = routes.get(name);
        if (route == null) {
            Names.check("volume", name);
        } else if (request.priority() == Priority.FAILOVER) {
            resolver.locateIfLeftBehind(route);
        }
        request.checkedSizeBytes();
        Trail trail = request.priority() == Priority.FAILOVER
                ? new Trail(rpc.scheduler().nowNs())
                : null;
        Consumer<Outcome> tell = CredentialGuard.explaining(rpc, trail == null ? done : timed(name, trail, done));
        var volumeRequest = new VolumeRequest(
                rpc.scheduler(),
                cells,
                resolver,
                order,
                name,
                request,
                trail,
                guard == null ? tell : guard.around(this, name, request, tell));
        boolean mayWait =
                request.priority() != Priority.FAILOVER && !request.action().readOnly();
        if (mayWait && order.waiting(name) >= Submitter.MAX_WAITING) {
            volumeRequest.turnAway(RetryHints.FULL_MS * Scheduler.MS);
            return;
        }
        volumeRequest.takePlace();
        if (request.action() instanceof Action.Attach attach && cells.proposes()) {
            attaches.check(name, request, attach, volumeRequest);
        } else {
            volumeRequest.start();
        }
    }

    /** Lets a primary attach its own stand-in, which only a bar may do. */
    public void admitStandIns() {
        attaches.admitStandIns();
    }

    /** Call it before any request. */
    public void guardWith(RecordGuard records) {
        guard = records;
    }

    /** The newest that this party remembers of the name, or null. It asks nobody. */
    public @Nullable VolumeRecord newestRecord(String name) {
        return routes.newestRecord(name);
    }

    public void onFailover(FailoverListener listener) {
        failovers = listener;
    }

    public void onSlowPromote(SlowPromotes listener) {
        slow = listener;
    }

    private Consumer<Outcome> timed(String name, Trail trail, Consumer<Outcome> done) {
        long startNs = rpc.scheduler().nowNs();
        return outcome -> {
            long waitNs = rpc.scheduler().nowNs() - startNs;
            done.accept(outcome);
            if (Trail.isSlow(waitNs) && slow != null) {
                slow.add(name, waitNs, outcome, trail);
            }
            boolean refused = outcome.reason() == Outcome.Reason.GONE || outcome.reason() == Outcome.Reason.FORBIDDEN;
            failovers.ended(
                    waitNs, outcome instanceof Outcome.NotApplied ? refused : outcome instanceof Outcome.Answered);
        };
    }

    /** Requests sent straight to it are helped to find their cells too. */
    public Submitter cells() {
        return cells;
    }

    public CatalogClient catalog() {
        return resolver.catalog;
    }

    /** The cached route, or null. It asks nobody. */
    public @Nullable Route route(String name) {
        return routes.get(name);
    }

    /** Caches a location that the catalog has given for this name at some time, as if it had just been looked up. */
    public void adopt(String name, Location location) {
        resolver.adopt(name, location);
    }

    /** Asks the catalog whether the cell of a cached route has moved. Requests under way follow it. */
    public void relocate(String name) {
        Route route = routes.get(name);
        if (route != null) {
            resolver.locate(route, Priority.CLIENT);
        }
    }

    /** Says that this party holds a copy of the volume, whose route is then never evicted. It asks nobody now. */
    public void hold(String name) {
        Names.check("volume", name);
        if (!Claims.reach(rpc.claims(), name)) {
            return; // Nodes would refuse each refresh that names it.
        }
        if (refresher != null && !routes.isHeld(name)) {
            refresher.follow(name);
        }
        routes.hold(name);
    }

    /** Holds a volume whose route is known, as from its creation or from {@link #export}.  */
    public void hold(Route route) {
        hold(route.name());
        routes.put(route.copy());
        resolver.meet(route.location());
    }

    /** Holds every volume that the function gives a route for, from the first time that the route is needed. */
    public void holdLazily(Function<String, @Nullable Route> known) {
        routes.drawOn(known);
    }

    public void release(String name) {
        routes.release(name);
    }

    /** Copies of the routes of held volumes, to be kept across a restart. */
    public List<Route> export() {
        return routes.heldRoutes();
    }

    /** The records of held volumes that are newer than their routes', since they come from an earlier cell. */
    public Map<String, VolumeRecord> exportEarlierRecords() {
        return routes.earlierRecords();
    }

    /** Holds a volume with a record from {@link #exportEarlierRecords}. */
    public void holdEarlier(String name, VolumeRecord record) {
        routes.holdEarlier(Names.check("volume", name), record);
    }

    /** Drops every route and record, and the function of {@link #holdLazily}. Volumes stay held. */
    public void forget() {
        routes.forget();
    }

    /** From now on, looks each held volume up about once in this period. A second call does nothing. */
    public void keepFresh(long periodNs) {
        if (refresher == null) {
            refresher = new Refresher(rpc, resolver, periodNs);
            refresher.start();
        }
    }
}
