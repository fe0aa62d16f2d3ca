package dev.tidepool.inventory;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Volume i is on the servers i and i + 1, modulo the number of racks. */
class InventoryTest {
    private static final int RACKS = 6;
    private static final int VOLUMES = 120;

    private final Pool pool = new Pool(1, 30, RACKS, 1, VOLUMES);
    private final RosterView roster = pool.at(pool.id(0)).node().roster().view();
    private final Inventory inventory =
            new Inventory(pool.client, new ShardMap(roster, null), roster::nodes, List.of(pool.id(0)), node -> {});

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1_000})
    void pagesHoldEachMatchingVolumeOnce(int limit) {
        VolumeQuery all = VolumeQuery.ALL.limitedTo(limit);
        assertThat(names(all)).containsExactlyInAnyOrderElementsOf(named(i -> true));
        assertThat(names(all.withPrefix("v11"))).containsExactlyElementsOf(named(i -> i == 11 || i >= 110));
        assertThat(names(all.onServer("s1"))).containsExactlyElementsOf(named(i -> i % RACKS < 2));
        assertThat(names(all.withOneCopy())).isEmpty();
    }

    @Test
    void aPromoteShowsWhileItIsOnlyVotes() {
        pool.answer(0, new Action.Promote("s1", 1));
        assertThat(pool.newest(pool.routes.get(0).cell()).record().epoch()).isEqualTo(1);

        assertThat(page(VolumeQuery.ALL.withOneCopy()).volumes())
                .containsExactly(new VolumePage.Volume("v0", new VolumeRecord(2, "s1", null)));
        assertThat(names(VolumeQuery.ALL.onServer("s0"))).doesNotContain("v0").contains("v5", "v6");
    }

    @Test
    void namesOfTheGreatestLengthAreFound() {
        String server = "é".repeat(Names.MAX_BYTES / 2);
        String volume = "x".repeat(Names.MAX_BYTES);
        pool.change(new RosterChange().addServer(server, new Site("z0", "r0")));
        pool.clock.runFor(5 * SECOND);
        pool.<Creation>await(
                done -> new Creator(pool.client, roster).create(new NewVolume(volume, "s0", server), done));
        assertThat(names(VolumeQuery.ALL.onServer(server).withPrefix(volume))).containsExactly(volume);
    }

    @Test
    void aDeletedVolumeIsLeftOut() {
        pool.answer(0, new Action.Delete());
        assertThat(names(VolumeQuery.ALL.onServer("s0"))).doesNotContain("v0");
        assertThat(names(VolumeQuery.ALL)).hasSize(VOLUMES - 1);
    }

    @Test
    void aDeadRackHidesNothingAndALostMajorityIsOwnedUpTo() {
        pool.idsIn(1).forEach(pool::kill);
        assertThat(names(VolumeQuery.ALL.onServer("s1"))).containsExactlyElementsOf(named(i -> i % RACKS < 2));

        pool.idsIn(2).forEach(pool::kill);
        VolumePage page = page(VolumeQuery.ALL.onServer("s1"));
        assertThat(page.complete()).isFalse();
        assertThat(page.volumes()).contains(new VolumePage.Volume("v1", null));
        assertThat(change(inventory::bar, "s1").status()).isEqualTo(ServerChange.Status.UNKNOWN);
    }

    @Test
    void aBarredServerCannotPromoteAndCanThenBeRemoved() {
        assertThat(change(inventory::remove, "s1").status()).isEqualTo(ServerChange.Status.IN_USE);
        assertThat(change(inventory::bar, "s1").status()).isEqualTo(ServerChange.Status.OK);
        for (int volume : List.of(0, 1)) {
            Result result = pool.answer(volume, new Action.Promote("s1", 1)).result();
            assertThat(result.verdict()).isEqualTo(Verdict.REFUSED);
            assertThat(result.record()).isEqualTo(new VolumeRecord(2, "s" + 2 * volume, null));
        }
        assertThat(servers()).contains(new ServerPage.Server("s1", "z0", "r1", true));

        assertThat(change(inventory::remove, "s1").status()).isEqualTo(ServerChange.Status.OK);
        assertThat(servers()).extracting(ServerPage.Server::name).containsExactly("s0", "s2", "s3", "s4", "s5");
        assertThat(change(inventory::bar, "s1").status()).isEqualTo(ServerChange.Status.NO_SUCH_SERVER);
    }

    @Test
    void aLastCopyIsReportedAndLeftAlone() {
        change(inventory::bar, "s0");
        ServerChange second = change(inventory::bar, "s1");
        assertThat(second.status()).isEqualTo(ServerChange.Status.IN_USE);
        assertThat(second.remaining())
                .extracting(VolumePage.Volume::name)
                .containsExactlyElementsOf(named(i -> i % RACKS == 0));
    }

    private ServerChange change(BiConsumer<String, Consumer<ServerChange>> change, String server) {
        return pool.await(done -> change.accept(server, done));
    }

    private List<ServerPage.Server> servers() {
        return pool.<ServerPage>await(done -> inventory.servers("", done)).servers();
    }

    private VolumePage page(VolumeQuery query) {
        return pool.await(done -> inventory.list(query, 10 * SECOND, done));
    }

    private List<String> names(VolumeQuery query) {
        var names = new ArrayList<String>();
        for (String after = ""; after != null; ) {
            VolumePage page = page(query.startingAfter(after));
            assertThat(page.complete()).isTrue();
            assertThat(page.volumes())
                    .hasSizeLessThanOrEqualTo(query.limit())
                    .allMatch(volume -> volume.record() != null);
            page.volumes().forEach(volume -> names.add(volume.name()));
            after = page.next();
        }
        return names;
    }

    private static List<String> named(IntPredicate which) {
        return IntStream.range(0, VOLUMES)
                .filter(which)
                .mapToObj(i -> "v" + i)
                .sorted()
                .toList();
    }
}
