package dev.tidepool.access;

import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.roster.RosterView;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For each holder that has been revoked, the lowest generation of its credentials and tokens that is still good. They are settings
 * of the roster, so every node keeps them on disk and needs no clock for them.
 */
public final class Revocations {
    public static final String PREFIX = RosterView.REVOKED_PREFIX;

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

    /** Ends all that the holders were issued so far. The time makes it count even if the editor lacks the last revocation. */
    public static RosterChange revoke(List<String> holders, long nowSeconds) {
        var change = new RosterChange();
        holders.forEach(holder -> change.revoke(holder, nowSeconds));
        return change;
    }

    /** Any thread may ask. The holder is the hash of its name. */
    public boolean covers(long holder, long generation) {
        return any && generation < leastByHolder.getOrDefault(holder, 0L);
    }

    private void take(String setting) {
        if (setting.startsWith(PREFIX) && setting.substring(PREFIX.length()).matches("[0-9a-f]{1,16}")) {
            leastByHolder.put(Long.parseUnsignedLong(setting.substring(PREFIX.length()), 16), view.number(setting, 0));
            any = true;
        }
    }
}
