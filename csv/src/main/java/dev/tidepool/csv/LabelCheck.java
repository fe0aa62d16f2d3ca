package dev.tidepool.csv;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The naming rules that nodes.csv and servers.csv share. */
final class LabelCheck {
    private final Set<List<String>> seen = new HashSet<>();
    private final Map<List<String>, String> zones = new HashMap<>();

    void unique(String kind, String name) {
        if (!seen.add(List.of(kind, name))) {
            throw new BadInputException(kind + " '" + name + "' is listed twice");
        }
    }

    void inOneZone(String kind, String name, String zone) {
        String earlier = zones.putIfAbsent(List.of(kind, name), zone);
        if (earlier != null && !earlier.equals(zone)) {
            throw new BadInputException(kind + " '" + name + "' is in zone '" + earlier + "' and in zone '" + zone
                    + "'; its name must be unique across zones");
        }
    }
}
