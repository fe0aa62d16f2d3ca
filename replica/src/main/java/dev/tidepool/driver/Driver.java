package dev.tidepool.driver;

import dev.tidepool.cell.Location;
import dev.tidepool.env.LongMap;
import dev.tidepool.limiter.ClientLimiter;
import dev.tidepool.rpc.Rpc;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Proposes requests to cells, for a node or an operator's tool. Outcomes are delivered on the loop, never from within {@link #submit}. */
public final class Driver implements Submitter {

    /** For one cell, of all callers together: a slot for each of them takes some hundred milliseconds. */
    public static final int MAX_QUEUED = 4 * MAX_WAITING;

    final Rpc rpc;
    final DecisionBroadcaster decisions;
    final BarRelay bars;
    final Locator locator;
    BooleanSupplier crowded = () -> false;
    boolean ferried;

    /** Null unless it leads for callers. */
    final @Nullable Home home;

    private final ClientLimiter limiter;
    private final LongMap<Proposer> proposers = new LongMap<>();

    public Driver(Rpc rpc, Locator locator) {
        this(rpc, locator, null);
    }

    /** For a member that leads. Its callers look cells up. */
    public Driver(Rpc rpc, Home home) {
        this(rpc, (route, priority) -> {}, home);
    }

    private Driver(Rpc rpc, Locator locator, @Nullable Home home) {
        this.home = home;
        this.rpc = rpc;
        this.decisions = new DecisionBroadcaster(rpc, home);
        this.bars = new BarRelay(rpc);
        this.locator = locator;
        this.limiter = new ClientLimiter(rpc);
    }

    /** For a node whose messages a caller carries. It never looks a cell up. */
    public static Driver ferried(Rpc rpc) {
        var driver = new Driver(rpc, (route, priority) -> {});
        driver.ferried = true;
        return driver;
    }

    @Override
    public void submit(Route route, Request request, @Nullable Trail trail, Consumer<Outcome> done) {
        var operation = new Operation(request, null, rpc.random(), done);
        operation.trail = trail;
        Proposer proposer = proposerOf(route);
        proposer.add(operation);
        proposer.start();
    }

    /** Queues a caller's request. {@link #lead} must follow at once, so that all of that caller's can share a round. */
    public void queue(Route route, Request request, Errand errand, Consumer<Outcome> done) {
        proposerOf(route).add(new Operation(request, errand, rpc.random(), done));
    }

    /** Starts on what has been queued. Call it too when a caller repeats its request. */
    public void lead(long cell) {
        Proposer proposer = proposers.get(cell);
        if (proposer != null) {
            proposer.start();
        }
    }

    /** Ends the cell's errands that have been {@linkplain Errand#displace displaced}. */
    public void dropDisplaced(long cell) {
        Proposer proposer = proposers.get(cell);
        if (proposer != null) {
            proposer.dropDisplaced();
        }
    }

    private Proposer proposerOf(Route route) {
        Proposer proposer = proposers.get(route.cell());
        if (proposer == null) {
            proposer = new Proposer(this, route);
            proposers.put(route.cell(), proposer);
        } else {
            proposer.redirect(route.location());
        }
        return proposer;
    }

    @Override
    public ClientLimiter limiter() {
        return limiter;
    }

    @Override
    public boolean proposes() {
        return true;
    }

    @Override
    public void redirect(Route route, Location location) {
        Proposer proposer = proposers.get(route.cell());
        if (proposer != null) {
            proposer.redirect(location);
        }
        route.moveTo(location);
    }

    /** While the party's loop is crowded, background work on a large cell asks one member at a time. */
    public void askInTurnWhile(BooleanSupplier loopIsCrowded) {
        crowded = loopIsCrowded;
    }

    /** About how long it takes to hear from the cell's members. */
    long roundTripNs(Route route) {
        return Math.max(rpc.roundTripNs(), ferryTripNs(route));
    }

    long ferryTripNs(Route route) {
        return home == null ? 0 : home.ferryTripNs(route);
    }

    void ended(Route route) {
        proposers.remove(route.cell());
    }

    @Override
    public void abandon(long cell) {
        Proposer proposer = proposers.get(cell);
        if (proposer != null) {
            proposer.abandon(Outcome.Reason.GONE);
        }
    }
}
