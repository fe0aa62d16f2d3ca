package dev.tidepool.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.gossip.Ledger;
import dev.tidepool.topology.Site;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ServerAddressTest {
    private static final Site HOME = new Site("z", "r1");
    private static final Site NEXT = new Site("z", "r2");

    private final RosterView view = new RosterView(new Ledger(Kind.GROUPS));

    @Test
    void candidatesAreUsableServersOfTheZoneWithOtherRacksFirst() {
        apply(adding("me", HOME));
        apply(adding("beside", HOME));
        apply(adding("apart", NEXT));
        apply(adding("far", new Site("y", "r2")));
        apply(adding("barred", NEXT).barServer("barred", true));
        apply(adding("removed", NEXT).removeServer("removed"));
        apply(new RosterChange().addServer("unsupervised", NEXT));

        assertThat(ask("me").candidates()).containsExactly("apart", "beside");
        assertThat(ask("unsupervised").address()).isEmpty();
    }

    @Test
    void cordonedServerIsNoCandidateUntilItIsOpened() {
        apply(adding("me", HOME));
        apply(adding("closed", NEXT).setCordon("closed", Cordon.CORDONED));
        apply(adding("leaving", NEXT).setCordon("leaving", Cordon.EVACUATED));
        assertThat(ask("me").candidates()).isEmpty();
        assertThat(ask("leaving").cordon()).isEqualTo(Cordon.EVACUATED);

        apply(new RosterChange().setCordon("closed", Cordon.NONE));
        assertThat(ask("me").candidates()).containsExactly("closed");
    }

    @Test
    void cordonEndsWithItsServer() {
        apply(adding("leaving", NEXT).setCordon("leaving", Cordon.EVACUATED));
        apply(new RosterChange().removeServer("leaving"));
        apply(adding("leaving", NEXT));
        assertThat(ask("leaving").cordon()).isEqualTo(Cordon.NONE);
    }

    @Test
    void copyInAnotherZoneMovesWithinThatZone() {
        apply(adding("me", HOME));
        apply(adding("near", NEXT));
        apply(adding("leaving", new Site("y", "r1")));
        apply(adding("far", new Site("y", "r2")));

        assertThat(ServerAddress.of(new ServerAddress.Query("leaving", "me"), view, new Random(1))
                        .candidates())
                .containsExactly("far");
    }

    @Test
    void renamedZoneKeepsItsCandidates() {
        apply(adding("me", HOME));
        apply(adding("beside", HOME));
        apply(adding("apart", NEXT));
        apply(Renaming.ofZone("z", "east").after(view));

        assertThat(ask("me").candidates()).containsExactly("apart", "beside");
    }

    @Test
    void oldListOfServersMovesNoAddressBack() {
        apply(adding("me", HOME).keepingKnownServers());
        assertThat(ask("me").address()).isEqualTo("127.0.0.1:1");
        apply(new RosterChange().setAddress("me", "127.0.0.1:2"));
        apply(adding("me", HOME).keepingKnownServers());
        assertThat(ask("me").address()).isEqualTo("127.0.0.1:2");
    }

    @Test
    void backupGivesOnlyTheAddressesThatAreMissing() {
        var old = new RosterView(new Ledger(Kind.GROUPS));
        old.ledger.merge(adding("me", HOME).entries(old));
        old.ledger.merge(adding("moved", NEXT).entries(old));
        apply(new RosterChange().setAddress("moved", "127.0.0.1:2"));

        apply(ShutOuts.of(old).missedBy(view, /* sameCluster= */ false, /* rosterMayBeOlder= */ false));
        assertThat(ask("me").address()).isEqualTo("127.0.0.1:1");
        assertThat(ask("moved").address()).isEqualTo("127.0.0.1:2");
    }

    private static RosterChange adding(String server, Site site) {
        return new RosterChange().addServer(server, site).setAddress(server, "127.0.0.1:1");
    }

    private ServerAddress ask(String server) {
        return ServerAddress.of(new ServerAddress.Query(server, server), view, new Random(1));
    }

    private void apply(RosterChange change) {
        view.ledger.merge(change.entries(view));
    }
}
