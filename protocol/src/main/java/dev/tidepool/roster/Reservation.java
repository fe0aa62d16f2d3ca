package dev.tidepool.roster;

import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.Kind.Setting;

/**
 * The one version that a bar, unbar or removal may write. Four nodes save it first, so each later change knows what to
 * beat, wherever and however late this one lands. See journal/bugs/queued-unbar-undoes-later-bar.md.
 */
public record Reservation(long key, long version) {
    /** Adding a server, and the commands of 0.5.0, reserve nothing and count up. Silent nodes may hold some that failed. */
    private static final long LEAD_OVER_COUNTERS = 1_024;

    public static Reservation ofBar(RosterView view, String server, long nowUs) {
        return above(view, RosterView.barKey(server), nowUs);
    }

    public static Reservation ofRemoval(RosterView view, String server, long nowUs) {
        return above(view, Kind.SERVER.key(server), nowUs);
    }

    /** That of the last bar in the view, written or not. An unbar wins the tie, so it lifts that bar and no later one. */
    public static Reservation ofUnbar(RosterView view, String server) {
        long key = RosterView.barKey(server);
        return new Reservation(key, last(view, key));
    }

    /** The time orders it against a backup's, after the roster has gone back. */
    private static Reservation above(RosterView view, long key, long nowUs) {
        long last = last(view, key);
        return new Reservation(key, RosterChange.mixed(view) ? last + 1 : Math.max(last + LEAD_OVER_COUNTERS, nowUs));
    }

    private static long last(RosterView view, long key) {
        return Math.max(view.ledger.version(key), view.ledger.version(Kind.SETTING.key(setting(key))));
    }

    private static String setting(long key) {
        return "reserved." + Long.toHexString(key);
    }

    Entry entry() {
        return new Entry(Kind.SETTING.key(setting(key)), version, Kind.encode(new Setting(setting(key), "")));
    }
}
