package dev.tidepool.roster;

import dev.tidepool.consensus.Standing;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a node trusts its seats, by incarnation, where that is not the usual: those of the announced incarnation in
 * full, and others not at all. It is a setting, and serves only to count cells.
 */
public record Standings(Map<Integer, Standing> byIncarnation) {
    public static final Standings USUAL = new Standings(Map.of());

    private static final String SETTING_PREFIX = "standings.";
    private static final Pattern SETTING = Pattern.compile("standings\\.-?\\d{1,10}");
    private static final Pattern PAIR = Pattern.compile("(-?\\d{1,10})=("
            + Stream.of(Standing.values()).map(Standing::name).collect(Collectors.joining("|")) + ")");

    /** The node whose standings a setting holds, or null. */
    public static @Nullable Integer nodeOf(String setting) {
        return SETTING.matcher(setting).matches()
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
            Matcher parts = PAIR.matcher(pair);
            if (parts.matches()) {
                known.put((int) Long.parseLong(parts.group(1)), Standing.valueOf(parts.group(2)));
            }
        }
        return new Standings(known);
    }

    String text() {
        return new TreeMap<>(byIncarnation)
                .entrySet().stream().map(String::valueOf).collect(Collectors.joining(" "));
    }
}
