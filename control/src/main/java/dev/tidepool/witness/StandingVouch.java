package dev.tidepool.witness;

import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.roster.RosterView;
import java.util.function.Consumer;

/**
 * An operator's word that no disk of the cluster is ever restored or cloned. With it a rebooted seat counts in full, so a
 * cell with exactly four members commits after a power cut. It is off by default, because one disk that is rolled back
 * could then give an epoch two primaries. Turn it on only where nothing takes snapshots of the nodes' disks. See
 * journal/five-until-renewed.md.
 */
public final class StandingVouch {
    private static final String SETTING = "disks.vouched";

    private final Roster roster;
    private final Consumer<Boolean> follower;
    private boolean applies;

    private StandingVouch(Roster roster, Consumer<Boolean> follower) {
        this.roster = roster;
        this.follower = follower;
    }

    /** Tells the follower whenever the vouch begins or ceases to apply to this node. At a start it does not. */
    static void follow(Roster roster, Consumer<Boolean> follower) {
        var vouch = new StandingVouch(roster, follower);
        roster.freshness().onCrossChecked(vouch::review);
        roster.view().listen(new RosterListener() {
            @Override
            public void settingChanged(String name) {
                if (name.equals(SETTING)) {
                    vouch.review();
                }
            }
        });
    }

    public static boolean isGiven(RosterView view) {
        return Boolean.parseBoolean(view.setting(SETTING));
    }

    public static RosterChange change(boolean given) {
        return new RosterChange().enforce(SETTING, Boolean.toString(given));
    }

    /** A disk's own copy of the setting may be as old as the disk. A cell's four members can cross-check theirs. */
    private void review() {
        if (applies != (roster.freshness().isCrossChecked() && isGiven(roster.view()))) {
            applies = !applies;
            roster.followStandingVouch(applies);
            follower.accept(applies);
        }
    }
}
