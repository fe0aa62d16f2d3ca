package dev.tidepool.roster;

import dev.tidepool.roster.Kind.Setting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes a revocation back if a merge lowers its generation. Entries merge by version, and a command of 0.5.0 gives a
 * later revocation a lower version than an earlier one may have.
 */
final class RisingGenerations implements RosterListener {
    private final RosterView view;
    private final Map<String, Long> highest = new HashMap<>();

    private RisingGenerations(RosterView view) {
        this.view = view;
    }

    /** Call it before anything that acts on revocations listens, which then never sees a lowered one. */
    static void keep(RosterView view) {
        var keeper = new RisingGenerations(view);
        view.forEachSetting(keeper::settingChanged);
        view.listen(keeper);
    }

    @Override
    public void settingChanged(String name) {
        if (!name.startsWith(RosterView.REVOKED_PREFIX)) {
            return;
        }
        long held = view.number(name, 0);
        long generation = highest.merge(name, held, Math::max);
        if (held < generation) {
            var restored = new Setting(name, Long.toString(generation));
            view.ledger.merge(List.of(view.ledger.next(Kind.SETTING.key(name), Kind.encode(restored))));
        }
    }
}
