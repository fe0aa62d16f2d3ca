package dev.tidepool.roster;

import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.Kind.Setting;
import java.util.List;

/**
 * The one version that a bar, unbar or removal may write. Four nodes save it first, so each later change knows what to
 * beat, wherever and however late this one lands. See journal/late-bars.md.
 */
public record Reservation(long key, long version) {
    /** Additions and unbars only count up, and silent nodes may hold some that failed. */
    private static final long LEAD_OVER_COUNTERS = 1_024;

    /** Beats the empty value of the same version. */
    private static final String FINISHED = "finished";

    public static Reservation ofBar(RosterView view, String server, long nowUs) {
        return above(view, RosterView.barKey(server), nowUs);
    }

    public static Reservation ofRemoval(RosterView view, String server, long nowUs) {
        return above(view, Kind.SERVER.key(server), nowUs);
    }

    /** Just above the last bar in the view, written or not, so that it lifts that bar and no later one. */
    public static Reservation ofUnbar(RosterView view, String server) {
        long key = RosterView.barKey(server);
        return new Reservation(key, last(view, key) + 1);
    }

    /** Whether a bar or removal of the server may have begun since the last unbar that was finished. */
    public static boolean mayHaveHandOvers(RosterView view, String server) {
        long bar = RosterView.barKey(server);
        long removal = Kind.SERVER.key(server);
        boolean barFinished = isFinished(view, bar) && reserved(view, bar) == last(view, bar);
        return (last(view, bar) > 0 && !barFinished) || (reserved(view, removal) > 0 && !isFinished(view, removal));
    }

    /** What an unbar that begins now finishes: itself, and any removal that an addition has undone. */
    public static List<Reservation> finishedByUnbar(RosterView view, String server) {
        long key = Kind.SERVER.key(server);
        long removal = reserved(view, key);
        return removal > 0 && removal < view.ledger.version(key)
                ? List.of(ofUnbar(view, server), new Reservation(key, removal))
                : List.of(ofUnbar(view, server));
    }

    /**
     * Says that this bar or removal has found no open attach of its server, or with {@code false} that this unbar has ended
     * it. A later bar leaves the mark in force, since that one may never get as far.
     */
    public Entry settlement(boolean settled) {
        return new Setting(settlementOf(key), Boolean.toString(settled)).at(version);
    }

    /** Whether no attach of the server can have been decided unseen, so that none needs to override a veto. */
    public static boolean isSettled(RosterView view, String server) {
        return (view.barred(server) && isSettled(view, RosterView.barKey(server)))
                || (view.removed(server) && isSettled(view, Kind.SERVER.key(server)));
    }

    private static boolean isSettled(RosterView view, long key) {
        return Boolean.parseBoolean(view.setting(settlementOf(key)));
    }

    private static String settlementOf(long key) {
        return "settled." + Long.toHexString(key);
    }

    private static boolean isFinished(RosterView view, long key) {
        return FINISHED.equals(view.setting(setting(key)));
    }

    /** Whether another change has reserved a higher version, and may still write it. */
    public boolean hasUnwrittenRival(RosterView view) {
        return reserved(view, key) > Math.max(version, view.ledger.version(key));
    }

    /** The time orders it against a backup's, after the roster has gone back. */
    private static Reservation above(RosterView view, long key, long nowUs) {
        return new Reservation(key, Math.max(last(view, key) + LEAD_OVER_COUNTERS, nowUs));
    }

    static long last(RosterView view, long key) {
        return Math.max(view.ledger.version(key), reserved(view, key));
    }

    private static long reserved(RosterView view, long key) {
        return view.settingVersion(setting(key));
    }

    private static String setting(long key) {
        return "reserved." + Long.toHexString(key);
    }

    Entry entry(boolean finished) {
        return new Setting(setting(key), finished ? FINISHED : "").at(version);
    }
}
