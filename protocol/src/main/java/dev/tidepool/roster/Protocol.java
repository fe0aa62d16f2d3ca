package dev.tidepool.roster;

import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.Kind.Setting;

/**
 * The levels of messages and stored forms. A program reads every level up to {@link #LATEST} at all times, since the
 * news of a rise reaches nodes at different moments. It sends and stores only what {@link RosterView#protocol} allows.
 */
public final class Protocol {
    /** That of a roster or folder that names no level. Folders of every level still open. */
    public static final int V1 = 1;

    /** Release 0.6.0. */
    public static final int V4 = 4;

    /** Release 0.7.0. */
    public static final int V5 = 5;

    /** Release 0.8.0. */
    public static final int V6 = 6;

    /** Release 0.9.0. */
    public static final int V7 = 7;

    /** The lowest level at which this program runs a cluster, and serves a caller. */
    public static final int OLDEST = V6;

    /** The highest level that this program has. */
    public static final int LATEST = V7;

    static final String SETTING = "protocol.level";

    private Protocol() {}

    /** The entry's version is the level, so no later write can lower it. */
    static Entry entry(int level) {
        return new Setting(SETTING, Integer.toString(level)).at(level);
    }
}
