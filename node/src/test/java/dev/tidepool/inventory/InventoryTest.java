package dev.tidepool.inventory;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Vote;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimHost;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Site;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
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
    private final DirectInventory inventory =
            new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, roster.nodeIds(), node -> {});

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
        CellState state = pool.newest(pool.routes.get(0).cell());
        var promote = new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Promote("s1", 1))));
        var accept = new Accept(state.cell(), state.slot() + 1, new Vote(new Ballot(99, 1), promote), state);
        pool.members(0).subList(0, Seat.MAJORITY).forEach(node -> pool.ask(node, Consensus.ACCEPT, accept));
        assertThat(pool.newest(state.cell()).record().epoch()).isEqualTo(1);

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
        assertThat(servers())
                .contains(new ServerPage.Server(
                        "s1",
                        "z0",
                        "r1",
                        true,
                        pool.at(pool.id(0)).node().roster().view().serverVersion("s1")));

        assertThat(change(inventory::remove, "s1").status()).isEqualTo(ServerChange.Status.OK);
        assertThat(servers()).extracting(ServerPage.Server::name).containsExactly("s0", "s2", "s3", "s4", "s5");
        assertThat(change(inventory::unbar, "s1").status()).isEqualTo(ServerChange.Status.NO_SUCH_SERVER);
        assertThat(change(inventory::bar, "s9").status()).isEqualTo(ServerChange.Status.NO_SUCH_SERVER);

        var lateAttach = new Action.Attach("s0", 2, "s1");
        assertThat(pool.answer(0, lateAttach).result().verdict())
                .as("the members' veto")
                .isEqualTo(Verdict.BARRED);
        Volumes caller = pool.at(pool.id(0)).node().volumes();
        Outcome told = pool.await(done -> caller.submit("v0", Request.of(lateAttach, 5 * SECOND), done));
        assertThat(((Outcome.Answered) told).result().verdict()).isEqualTo(Verdict.BARRED);
        pool.change(new RosterChange().addServer("s1", new Site("z0", "r1")));
        assertThat(pool.answer(0, lateAttach).result().verdict())
                .as("an old list of servers lifts no bar")
                .isEqualTo(Verdict.BARRED);
        assertThat(change(inventory::unbar, "s1").status()).isEqualTo(ServerChange.Status.OK);
        assertThat(pool.answer(0, lateAttach).result().verdict()).isEqualTo(Verdict.OK);
    }

    @Test
    void aLastCopyIsGrantedNothingUntilItIsLetInAgain() {
        change(inventory::bar, "s0");
        ServerChange second = change(inventory::bar, "s1");

        assertThat(second.status()).isEqualTo(ServerChange.Status.IN_USE);
        assertThat(second.remaining())
                .extracting(VolumePage.Volume::name)
                .containsExactlyElementsOf(named(i -> i % RACKS == 0));
        for (long epoch = 1; epoch <= recordOf(0).epoch(); epoch++) {
            for (Action action : List.of(
                    new Action.Promote("s1", epoch),
                    new Action.Attach("s1", epoch, "s2"),
                    Transaction.check("s1", epoch),
                    Transaction.put("s1", epoch, Bytes.utf8("k"), Bytes.utf8("v")))) {
                assertThat(pool.answer(0, action).result().verdict()).isEqualTo(Verdict.REFUSED);
            }
        }
        assertThat(change(inventory::remove, "s1").status()).isEqualTo(ServerChange.Status.IN_USE);

        assertThat(change(inventory::unbar, "s1").status()).isEqualTo(ServerChange.Status.OK);
        assertThat(recordOf(0)).isEqualTo(new VolumeRecord(recordOf(0).epoch(), "s1", null));
    }

    /** The writer is paused at each point of its work in turn, and goes on after the bar. */
    @Test
    @Medium
    void noAttachOrCreationThatIsUnderWayNamesABarredServer() {
        for (int step = 0; step < 16; step++) {
            int volume = RACKS * step;
            String name = "new" + step;
            SimHost host = pool.network.start(-10 - step);
            var rpc = new Rpc(host, host, new SplittableRandom(step));
            var client = new Volumes(rpc, Contacts.among(roster::nodeIds, roster::node, null));
            client.submit("v" + volume, Request.of(new Action.Attach("s0", 1, "s3"), 600 * SECOND), outcome -> {});
            new Creator(rpc, roster).create(new NewVolume(name, "s3", "s4"), creation -> {});
            pool.clock.runFor(step * SECOND / 1_000);
            host.pause();
            assertThat(change(inventory::bar, "s3").status()).isNotEqualTo(ServerChange.Status.UNKNOWN);
            host.resume();
            pool.clock.runFor(10 * SECOND);

            assertThat(names(VolumeQuery.ALL.onServer("s3")))
                    .as("paused after %d ms", step)
                    .isEmpty();
            change(inventory::unbar, "s3");
        }
    }

    @Test
    void beforeItsVolumesAreHandedOverABarredServerWinsNoEpochAndHoldsUpNobody() {
        pool.change(new RosterChange().barServer("s1", true));
        var driver = Callers.on(pool.client);
        var verdicts = new ArrayList<Verdict>();
        var route = new Route("v0", pool.routes.get(0).location(), null);
        for (Action action : List.of(new Action.Switchover("s0", 1), new Action.Attach("s0", 1, "s2"))) {
            driver.submit(
                    route,
                    Request.of(action, 5 * SECOND),
                    outcome ->
                            verdicts.add(((Outcome.Answered) outcome).result().verdict()));
        }
        pool.clock.runFor(5 * SECOND);
        assertThat(verdicts).hasSize(2).containsOnlyOnce(Verdict.OK);
        assertThat(recordOf(0)).isEqualTo(new VolumeRecord(2, "s0", "s2"));

        pool.run(RACKS, new Action.Promote("s1", 1));
        assertThat(recordOf(RACKS)).isEqualTo(new VolumeRecord(1, "s0", "s1"));
        assertThat(pool.answer(1, new Action.Attach("s1", 1, "s4")).result().verdict())
                .isEqualTo(Verdict.BARRED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 20})
    @Medium
    void aWipedMemberDoesNotMakeAListComplete(int secondsAfterTheWipe) {
        List<Integer> members = pool.members(0);
        pool.change(new RosterChange().stopRepair(true));
        pool.network.isolate(members.subList(4, 7)::contains);
        pool.answer(0, new Action.Attach("s0", 1, "s3"));
        members.subList(0, 4).forEach(pool::kill);
        pool.network.heal();
        pool.startEmpty(members.get(3));
        pool.clock.runFor(secondsAfterTheWipe * SECOND);

        assertThat(page(VolumeQuery.ALL.onServer("s3")).complete()).isFalse();
        assertThat(change(inventory::bar, "s3").status()).isEqualTo(ServerChange.Status.UNKNOWN);
    }

    @Test
    void aCellThatOnlyTheCatalogKnowsOfMakesAListIncomplete() {
        var one = new Pool(1, 60, RACKS, 1, 1);
        RosterView view = one.at(one.id(0)).node().roster().view();
        one.members(0).forEach(one::kill);
        var lister = new DirectInventory(one.client, new ShardMap(view, null), view::nodes, view.nodeIds(), node -> {});
        VolumePage page = one.await(done -> lister.list(VolumeQuery.ALL.onServer("s0"), 10 * SECOND, done));
        assertThat(page.complete()).isFalse();
    }

    private VolumeRecord recordOf(int volume) {
        return pool.answer(volume, Transaction.READ).result().record();
    }

    private ServerChange change(BiConsumer<String, Consumer<ServerChange>> change, String server) {
        return pool.await(done -> change.accept(server, done));
    }

    private List<ServerPage.Server> servers() {
        return pool.<ServerPage>await(done -> inventory.servers("", 10 * SECOND, done))
                .servers();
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
