package dev.tidepool.driver;

import dev.tidepool.cell.Location;
import dev.tidepool.limiter.ClientLimiter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One party's way to cells whose routes it has. Outcomes are delivered on the loop, never from within a call. */
public interface Submitter {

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

    /** Moves a route, and the requests under way for its cell, to a later location. Any other is ignored. */
    void redirect(Route route, Location location);

    /** Ends the requests under way for a cell that the catalog no longer names. */
    void abandon(long cell);

    /** For the party's other client work, which shares the window with these requests. */
    ClientLimiter limiter();
}
