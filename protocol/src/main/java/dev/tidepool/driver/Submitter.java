package dev.tidepool.driver;

import dev.tidepool.cell.Location;
import dev.tidepool.limiter.ClientLimiter;
import dev.tidepool.rpc.Priority;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One party's way to cells whose routes it has. Outcomes are delivered on the loop, never from within a call. */
public interface Submitter {
    /** Sixteen full slots of one cell. Past it a request is refused at once, but a promote has room of its own. */
    int MAX_WAITING = 512;

    /** Knows more of where a cell's members are than its route says. */
    interface Locator {
        /** Looks the cell up, and then calls {@link Submitter#redirect} or {@link Submitter#abandon}, or does nothing. */
        void locate(Route route, Priority priority);

        /** Hears of a node that the party is about to send to, so that it can find its address. */
        default void meet(int node) {}
    }

    /**
     * Calls {@code done} once, and notes in the trail what it waited for. Requests for one cell keep their order, and
     * share the route of the earliest.
     *
     * @throws IllegalArgumentException if the action is too large
     */
    void submit(Route route, Request request, @Nullable Trail trail, Consumer<Outcome> done);

    default void submit(Route route, Request request, Consumer<Outcome> done) {
        submit(route, request, null, done);
    }

    /** Whether it runs the rounds itself. Otherwise a leader does, which also looks up an attach's secondary. */
    default boolean proposes() {
        return false;
    }

    /** Moves a route, and the requests under way for its cell, to a later location. Any other is ignored. */
    void redirect(Route route, Location location);

    /** Ends the requests under way for a cell that the catalog no longer names. */
    void abandon(long cell);

    /** For the party's other client work, which shares the window with these requests. */
    ClientLimiter limiter();
}
