package dev.tidepool.witness;

import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;

/**
 * An operator's word that no disk of the cluster is ever restored or cloned. With it a rebooted seat counts in full, so a
 * cell with exactly four members commits after a power cut. It is off by default, because one disk that is rolled back
 * could then give an epoch two primaries. Turn it on only where nothing takes snapshots of the nodes' disks. See
 * journal/five-until-renewed.md.
 */
public final class StandingVouch {
    static final String SETTING = "disks.vouched";

    private StandingVouch() {}

    public static boolean isGiven(RosterView view) {
        return Boolean.parseBoolean(view.setting(SETTING));
    }

    public static RosterChange change(boolean given) {
        return new RosterChange().enforce(SETTING, Boolean.toString(given));
    }
}
