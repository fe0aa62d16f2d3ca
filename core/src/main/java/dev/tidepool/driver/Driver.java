package dev.tidepool.driver;

import dev.tidepool.cell.Location;
import dev.tidepool.limiter.ClientLimiter;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Runs requests against cells. Outcomes are delivered on the loop, never from within {@link #submit}. */
public final class Driver {
    final Rpc rpc;
    final DecisionBroadcaster announcer;
    final Locator locator;
    final ProtocolMode mode;
    private final ClientLimiter limiter;
    private final Map<Long, Proposer> sessions = new HashMap<>();

    /** Asked when a cell's members are not where its route says. */
    public interface Locator {
        /** Looks the cell up, and then calls {@link Driver#redirect} or {@link Driver#abandon}, or does nothing. */
        void locate(Route route, Priority priority);
    }

    public Driver(Rpc rpc, Locator locator) {
        this(rpc, locator, ProtocolMode.DEFAULT);
    }

    public Driver(Rpc rpc, Locator locator, ProtocolMode mode) {
        this.rpc = rpc;
        this.announcer = new DecisionBroadcaster(rpc);
        this.locator = locator;
        this.mode = mode;
        this.limiter = new ClientLimiter(rpc);
    }

    /**
     * Calls {@code done} once. Requests for one cell share rounds, and the route of the earliest.
     *
     * @throws IllegalArgumentException if the action is too large
     */
    public void submit(Route route, Request request, Consumer<Outcome> done) {
        var operation = new Operation(request, rpc.random(), done);
        Proposer session = sessions.get(route.cell());
        if (session == null) {
            session = new Proposer(this, route);
            sessions.put(route.cell(), session);
        } else {
            session.redirect(route.location());
        }
        session.add(operation);
    }

    /** For the party's other client work, which shares the window with its rounds. */
    public ClientLimiter limiter() {
        return limiter;
    }

    /** Tells the requests under way where their cell is now. An older location is ignored. */
    public void redirect(Location location) {
        Proposer session = sessions.get(location.cell());
        if (session != null) {
            session.redirect(location);
        }
    }

    void ended(long cell) {
        sessions.remove(cell);
    }

    /** Ends the requests under way for a cell that the catalog no longer names. */
    public void abandon(long cell) {
        Proposer session = sessions.get(cell);
        if (session != null) {
            session.abandon();
        }
    }
}
