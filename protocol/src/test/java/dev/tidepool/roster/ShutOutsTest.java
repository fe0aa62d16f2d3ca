package dev.tidepool.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Ledger;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A backup meets a roster that is older than it, or newer. */
class ShutOutsTest {
    private static final Site SITE = new Site("z", "r");

    private final RosterView live = rosterOfSunday();
    private final RosterView restored = rosterOfSunday();

    @Test
    void aRosterFromFilesTakesTheBackupsLaterBarRevocationAndRemoval() {
        apply(live, new RosterChange().barServer("s1", true).revoke("s1", 0).removeServer("s2"));
        apply(restored, ShutOuts.of(live).missedBy(restored, true, false));

        assertThat(restored.barred("s1")).isTrue();
        assertThat(restored.generationOf("s1")).isEqualTo(live.generationOf("s1"));
        assertThat(restored.removed("s2")).isTrue();
    }

    @Test
    void anotherClusterKeepsWhatItHasIssued() {
        apply(live, new RosterChange().barServer("s2", true).revoke("s2", 50));
        apply(restored, ShutOuts.of(live).missedBy(restored, false, false));

        assertThat(restored.barred("s2")).isTrue();
        assertThat(restored.generationOf("s2")).isZero();
    }

    @Test
    void ofTwoRestoresAtOnceTheHigherEraStays() {
        List.of(live, restored).forEach(view -> apply(view, new RosterChange().raiseProtocol(Protocol.V4)));
        List<Entry> higher = new RosterChange().raiseFirstEpoch(3_000).entries(live);
        apply(live, new RosterChange().raiseFirstEpoch(1_000));
        apply(live, new RosterChange().raiseFirstEpoch(2_000));
        live.ledger.merge(higher);
        restored.ledger.merge(higher);
        apply(restored, new RosterChange().raiseFirstEpoch(2_000));

        assertThat(List.of(live, restored))
                .map(view -> view.setting(RosterView.FIRST_EPOCH))
                .containsOnly("3000");
    }

    @Test
    void whatCameAfterTheBackupStays() {
        apply(live, new RosterChange().barServer("s1", true).removeServer("s2"));
        ShutOuts saved = ShutOuts.of(live);
        apply(restored, saved.missedBy(restored, true, true));
        apply(
                restored,
                new RosterChange().barServer("s1", false).addServer("s2", SITE).revoke("s1", 50));
        apply(restored, saved.missedBy(restored, true, true));

        assertThat(restored.shutOut("s1")).isFalse();
        assertThat(restored.shutOut("s2")).isFalse();
        assertThat(restored.generationOf("s1")).isEqualTo(50);
    }

    @Test
    void anUnbarWithTheVersionOfTheBackupsBarStays() {
        apply(live, new RosterChange().barServer("s1", true));
        ShutOuts saved = ShutOuts.of(live);
        apply(live, new RosterChange().barServer("s1", false).at(Reservation.ofUnbar(live, "s1")));
        apply(live, saved.missedBy(live, true, true));

        assertThat(live.barred("s1")).isFalse();
    }

    @Test
    void aBarWithNoVersionWinsInARecovery() {
        apply(live, new RosterChange().barServer("s1", true));
        var old = new ShutOuts(ShutOuts.of(live).settings(), Map.of(), Map.of());
        apply(restored, old.missedBy(restored, true, false));
        assertThat(restored.barred("s1")).isFalse();
        apply(restored, old.missedBy(restored, true, true));
        assertThat(restored.barred("s1")).isTrue();
    }

    private static RosterView rosterOfSunday() {
        var view = new RosterView(new Ledger(Kind.GROUPS));
        apply(
                view,
                new RosterChange()
                        .addServer("s1", SITE)
                        .addServer("s2", SITE)
                        .barServer("s1", true)
                        .revoke("s1", 0));
        apply(view, new RosterChange().barServer("s1", false));
        return view;
    }

    private static void apply(RosterView view, RosterChange change) {
        view.ledger.merge(change.entries(view));
    }
}
