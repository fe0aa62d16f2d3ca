package dev.tidepool.volumes;

import dev.tidepool.driver.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The writes under way, by volume and in the order in which they came. The driver keeps that order within one cell, and
 * a name can pass to another cell. So a write keeps its place until it ends, and goes only to the cell where all those
 * before it are. A promote passes an attach whose server is being checked, and the writes that wait for that attach.
 */
final class WriteOrder {
    private final Map<String, List<VolumeRequest>> lines = new HashMap<>();

    /** How many the driver does not have just now. */
    int waiting(String name) {
        int unsent = 0;
        for (VolumeRequest write : lines.getOrDefault(name, List.of())) {
            unsent += write.sentTo() == null ? 1 : 0;
        }
        return unsent;
    }

    void join(String name, VolumeRequest write) {
        lines.computeIfAbsent(name, any -> new ArrayList<>(2)).add(write);
    }

    void leave(String name, VolumeRequest write) {
        List<VolumeRequest> line = lines.get(name);
        if (line != null && line.remove(write)) {
            if (line.isEmpty()) {
                lines.remove(name);
            }
            advance(name);
        }
    }

    /** Whichever write has found the route, those before it go first. */
    void share(String name, Route route) {
        for (VolumeRequest write : lines.getOrDefault(name, List.of())) {
            write.offer(route);
        }
        advance(name);
    }

    void advance(String name) {
        Route ahead = null;
        boolean together = true;
        boolean behindCheck = false;
        for (VolumeRequest write : lines.getOrDefault(name, List.of())) {
            behindCheck |= !write.isChecked();
            if (behindCheck && !write.isPromote()) {
                write.awaitTurn();
                continue;
            }
            if (write.sentTo() == null && !(together && write.takeTurn(ahead))) {
                write.awaitTurn();
            }
            Route at = write.sentTo();
            together &= at != null && (ahead == null || ahead.cell() == at.cell());
            ahead = at;
        }
    }
}
