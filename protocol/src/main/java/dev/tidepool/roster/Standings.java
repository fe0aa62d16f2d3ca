package dev.tidepool.roster;

import dev.tidepool.consensus.Standing;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How far a node trusts its seats, by incarnation, where that is not the usual: those of the announced incarnation in
 * full, and others not at all. It is a setting, and serves only to count cells.
 */
public record Standings(Map<Integer, Standing> byIncarnation) {
    public static final Standings USUAL = new Standings(Map.of());

    private static final String SETTING_PREFIX = "standings.";

    /** The node whose standings a setting holds, or null. */
    public static @Nullable Integer nodeOf(String setting) {
        return setting.matches("standings\\.-?\\d{1,10}")
                ? (int) Long.parseLong(setting.substring(SETTING_PREFIX.length()))
                : null;
    }

    public static String setting(int node) {
        return SETTING_PREFIX + node;
    }

    /** Leaves out what a later release may add. */
    static Standings parse(@Nullable String text) {
        if (text == null || text.isEmpty()) {
            return USUAL;
        }
        var known = new TreeMap<Integer, Standing>();
        for (String pair : text.split(" ", -1)) {
            for (Standing standing : Standing.values()) {
                if (pair.matches("-?\\d{1,10}=" + standing)) {
                    known.put((int) Long.parseLong(pair.substring(0, pair.indexOf('='))), standing);
                }
            }
        }
        return new Standings(known);
    }

    String text() {
        return new TreeMap<>(byIncarnation)
                .entrySet().stream().map(String::valueOf).collect(Collectors.joining(" "));
    }
}
