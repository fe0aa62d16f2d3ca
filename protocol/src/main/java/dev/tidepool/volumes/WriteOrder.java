package dev.tidepool.volumes;

import dev.tidepool.driver.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The writes that wait for a look-up or for the check of a server, by volume. They reach the driver in the order in which
 * they came, except that a promote waits for no other write.
 */
final class WriteOrder {
    private final Map<String, List<VolumeRequest>> lines = new HashMap<>();

    int waiting(String name) {
        return lines.getOrDefault(name, List.of()).size();
    }

    void join(String name, VolumeRequest write) {
        List<VolumeRequest> line = lines.computeIfAbsent(name, any -> new ArrayList<>(2));
        if (!line.contains(write)) {
            line.add(write);
        }
    }

    void leave(String name, VolumeRequest write) {
        List<VolumeRequest> line = lines.get(name);
        if (line != null && line.remove(write)) {
            advance(name, line);
        }
    }

    /** Whichever write has found the route, those before it go first. */
    void share(String name, Route route) {
        List<VolumeRequest> line = lines.get(name);
        if (line != null) {
            line.forEach(write -> write.offer(route));
            advance(name, line);
        }
    }

    private void advance(String name, List<VolumeRequest> line) {
        var staying = new ArrayList<VolumeRequest>();
        for (VolumeRequest write : line) {
            if (!write.sendIfReady(!staying.isEmpty())) {
                staying.add(write);
            }
        }
        if (staying.isEmpty()) {
            lines.remove(name);
        } else {
            lines.put(name, staying);
        }
    }
}
