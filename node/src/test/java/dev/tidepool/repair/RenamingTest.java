package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.inspect.InspectTest;
import dev.tidepool.roster.NodeDirectory;
import dev.tidepool.roster.Renaming;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.testing.Medium;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RenamingTest {
    /** Too many for the scrub to visit within a test. */
    private static final int VOLUMES = 1_800;

    private final Pool pool = new Pool(1, 27, 9, 3, VOLUMES);

    @Test
    @Medium
    void nodesAndServersTakeTheNewNamesTogetherAndNoSeatMoves() {
        rename(Renaming.ofZone("z0", "zz"));
        rename(Renaming.ofRack(new Site("zz", "r3"), "top"));

        // Both still have the old labels in their files.
        pool.losePower(pool.id(3));
        pool.start(pool.id(3));
        pool.change(new RosterChange().addServer("s3", pool.site(3)));
        pool.clock.runFor(60 * SECOND);

        var top = new Site("zz", "top");
        assertThat(roster().server("s3")).isEqualTo(top);
        assertThat(roster().nodes()).filteredOn(node -> node.site().equals(top)).hasSize(3);
        assertThat(roster().racks()).hasSize(9).noneMatch(rack -> rack.zone().equals("z0"));
        for (int volume = 0; volume < VOLUMES; volume++) {
            assertThat(pool.members(volume))
                    .isEqualTo(pool.routes.get(volume).location().nodes());
        }
        assertThat(InspectTest.status(pool, pool.id(1)).headline()).isEqualTo("All is well");
    }

    @Test
    void renamedNodesStillNoticeADeath() {
        for (String zone : new String[] {"z0", "z1", "z2"}) {
            rename(Renaming.ofZone(zone, "new-" + zone));
        }
        pool.kill(pool.id(5));

        pool.becomesWholeWithin(15 * SECOND);
    }

    @Test
    void aRenamingCanBeTakenBack() {
        rename(Renaming.ofZone("z0", "east"));
        pool.change(new RosterChange().addServer("new", new Site("east", "r0")));
        rename(Renaming.ofZone("east", "z0"));

        assertThat(roster().server("new")).isEqualTo(roster().server("s0")).isEqualTo(pool.site(0));
    }

    @Test
    void aRowWithTheZonesNewNameAndTheRacksOldOneNamesNoNewRack() {
        rename(Renaming.ofRack(pool.site(0), "top"));
        rename(Renaming.ofZone("z0", "east"));

        assertThat(roster().renamed(new Site("east", "r0"))).isEqualTo(new Site("east", "top"));
    }

    @Test
    void aMergedZonesOldRackNamesDoNotCaptureTheOthersRacks() {
        pool.change(new RosterChange().addServer("stray", new Site("typo", "r0")));
        rename(Renaming.ofRack(new Site("typo", "r0"), "annex"));
        rename(Renaming.ofZone("typo", "z0").asMerge());

        assertThat(roster().server("stray")).isEqualTo(new Site("z0", "annex"));
        assertThat(roster().server("s0")).isEqualTo(pool.site(0));
    }

    @Test
    void aClientKnowsTheNewNames() {
        rename(Renaming.ofZone("z0", "east"));
        var directory = new NodeDirectory(pool.client, List.of(pool.id(1)), node -> {});
        pool.<Boolean>await(done -> directory.start(() -> done.accept(true)));
        String zone = Objects.requireNonNull(directory.node(pool.id(0))).site().zone();

        assertThat(zone).isEqualTo("east");
    }

    @ParameterizedTest
    @ValueSource(strings = {"z0", "east"})
    void aRunningClientFindsItsZoneUnderEitherName(String ownZone) {
        var directory = new NodeDirectory(pool.client, List.of(pool.id(1)), node -> {});
        pool.<Boolean>await(done -> directory.start(() -> done.accept(true)));
        Contacts contacts = Contacts.of(directory, new Site(ownZone, "r0"));
        rename(Renaming.ofRack(pool.site(0), "top"));
        rename(Renaming.ofZone("z0", "east"));
        pool.clock.runFor(46 * SECOND);

        assertThat(directory.nodes()).isEqualTo(roster().nodes());
        Map<Boolean, List<Integer>> byZone = roster().nodes().stream()
                .collect(Collectors.partitioningBy(
                        node -> node.site().zone().equals("east"),
                        Collectors.mapping(NodeInfo::id, Collectors.toList())));
        assertThat(contacts.areAllElsewhere(byZone.get(false))).isTrue();
        assertThat(contacts.areAllElsewhere(byZone.get(true))).isFalse();
    }

    @Test
    @Medium
    void cellsFollowAMergeThatConcernsOnlyServers() {
        pool.change(new RosterChange().addServer("s0", new Site("typo", "r0")));
        pool.clock.runFor(60 * SECOND);
        rename(Renaming.ofZone("typo", "z0"));
        pool.clock.runFor(30 * SECOND);

        for (int volume = 0; volume < VOLUMES; volume++) {
            assertThat(pool.members(volume))
                    .hasSameElementsAs(pool.routes.get(volume).location().nodes());
        }
    }

    private void rename(Renaming renaming) {
        pool.change(renaming.after(roster()));
        pool.clock.runFor(3 * SECOND);
    }

    private RosterView roster() {
        return pool.at(pool.id(1)).node().roster().view();
    }
}
