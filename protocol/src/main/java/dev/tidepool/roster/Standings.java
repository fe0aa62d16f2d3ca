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
 *
 * @param incarnation the announced one, or 0 below level 5. Its own entry may arrive first, and would alone read as the
 *     loss of all earlier seats
 * @param refilling whether it was wiped, and is taking its seats back just now
 * @param outOfHeap whether its rows leave it no heap to catch up with a cell that has grown
 */
public record Standings(
        Map<Integer, Standing> byIncarnation,
        int incarnation,
        Rejoining rejoining,
        boolean refilling,
        boolean outOfHeap) {
    public static final Standings USUAL = new Standings(Map.of(), 0, Rejoining.UNDER_WAY, false, false);

    private static final Pattern INCARNATION = Pattern.compile(" in:(-?\\d{1,10})");
    private static final String REFILLING = " refilling";
    private static final String OUT_OF_HEAP = " heapless";
    private static final String SETTING_PREFIX = "standings.";
    private static final Pattern SETTING = Pattern.compile("standings\\.-?\\d{1,10}");
    private static final Pattern PAIR = Pattern.compile("(-?\\d{1,10})=("
            + Stream.of(Standing.values()).map(Standing::name).collect(Collectors.joining("|")) + ")");

    /** How far the seats of earlier incarnations have got, of those that the node has rows for. */
    public enum Rejoining {
        DONE(" rejoined"),
        /** Done, except in the cells that have too few voting members for it. */
        DONE_WHERE_POSSIBLE(" partly"),
        /** Some cannot reach enough of the partners that vote. */
        STALLED(" stalled"),
        UNDER_WAY("");

        private final String word;

        Rejoining(String word) {
            this.word = word;
        }

        static Rejoining in(String text) {
            return Stream.of(values())
                    .filter(each -> text.contains(each.word))
                    .findFirst()
                    .orElseThrow();
        }
    }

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
        Matcher announced = INCARNATION.matcher(text);
        return new Standings(
                known,
                announced.find() ? (int) Long.parseLong(announced.group(1)) : 0,
                Rejoining.in(text),
                text.contains(REFILLING),
                text.contains(OUT_OF_HEAP));
    }

    /** Whether the seats of earlier incarnations rejoin, so that repair need not hurry to renew them. */
    public boolean keepsSeats() {
        return incarnation != 0;
    }

    public boolean rejoined() {
        return rejoining == Rejoining.DONE;
    }

    String text() {
        return new TreeMap<>(byIncarnation)
                        .entrySet().stream().map(String::valueOf).collect(Collectors.joining(" "))
                + (keepsSeats() ? " in:" + incarnation : "")
                + rejoining.word
                + (refilling ? REFILLING : "")
                + (outOfHeap ? OUT_OF_HEAP : "");
    }
}
