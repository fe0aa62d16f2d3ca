package dev.tidepool.driver;

import dev.tidepool.cell.CellState;
import java.util.LinkedHashMap;
import java.util.Map;

/** Bounds the states that routes keep between requests. One that loses its state is as after a restart. */
final class IdleStates {
    /** About what the route itself takes. */
    private static final int SMALL_BYTES = 1024;

    /** The longest idle first. */
    private final Map<Route, Integer> sizes = new LinkedHashMap<>();

    private long roomBytes;

    IdleStates(long maxBytes) {
        roomBytes = maxBytes;
    }

    void used(Route route) {
        Integer size = sizes.remove(route);
        roomBytes += size == null ? 0 : size;
    }

    void idle(Route route) {
        CellState state = route.state();
        // A watch looks for a deletion in the route, after the outcome.
        if (state == null || state.deleted() || state.isSystem()) {
            return;
        }
        int size = state.keys().sizeBytes() + state.receipts().heapBytes();
        if (size > SMALL_BYTES && sizes.putIfAbsent(route, size) == null) {
            roomBytes -= size;
        }
        while (roomBytes < 0 && sizes.size() > 1) {
            Route oldest = sizes.keySet().iterator().next();
            used(oldest);
            oldest.dropState();
        }
    }
}
