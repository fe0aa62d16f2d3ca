package dev.tidepool.access;

import dev.tidepool.env.Claims;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.Names;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For each holder that has been revoked, the lowest generation of its credentials and tokens that is still good. They are settings
 * of the roster, so every node keeps them on disk and needs no clock for them.
 */
public final class Revocations {
    public static final String PREFIX = "revoked.";

    private final RosterView view;
    private final Map<Long, Long> leastByHolder = Collections.synchronizedMap(new HashMap<>());
    /** Spares most clusters the lock on each request. */
    private volatile boolean any;

    Revocations(RosterView view) {
        this.view = view;
        view.forEachSetting(this::take);
        view.listen(new RosterListener() {
            @Override
            public void settingChanged(String name) {
                take(name);
            }
        });
    }

    /** The generation in which to issue a credential now. */
    public static long generationOf(String holder, RosterView view) {
        return view.number(settingOf(holder), 0);
    }

    /** Ends all that the holders were issued so far. The time makes it count even if the view lacks the last revocation. */
    public static RosterChange revoke(List<String> holders, RosterView view, long nowSeconds) {
        var change = new RosterChange();
        for (String holder : holders) {
            long next =
                    Math.max(generationOf(holder, view) + 1, Math.min(nowSeconds, Claims.MAX_GENERATION - (1 << 20)));
            change.enforce(settingOf(holder), Long.toString(next));
        }
        return change;
    }

    /** Any thread may ask. The holder is the hash of its name. */
    public boolean covers(long holder, long generation) {
        return any && generation < leastByHolder.getOrDefault(holder, 0L);
    }

    private static String settingOf(String holder) {
        return PREFIX + Long.toUnsignedString(Names.hash(holder), 16);
    }

    private void take(String setting) {
        if (setting.startsWith(PREFIX) && setting.substring(PREFIX.length()).matches("[0-9a-f]{1,16}")) {
            leastByHolder.put(Long.parseUnsignedLong(setting.substring(PREFIX.length()), 16), view.number(setting, 0));
            any = true;
        }
    }
}
