package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Standing;
import dev.tidepool.driver.Outcome;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Priority;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.wire.Bytes;
import dev.tidepool.witness.DiskCheck.Finding;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stories of power cuts and restored disks, on whole nodes. A restore here is one of a disk's blocks. */
class RebootTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Bytes VALUE = Bytes.utf8("confirmed");

    private final Map<Integer, Map<String, byte[]>> images = new HashMap<>();
    private Pool pool;

    @ParameterizedTest
    @CsvSource({"7, false", "7, true", "12, false", "12, true", "40, true"})
    void fourMembersOnTheirOwnDisksCommitAndTheCellIsThenRepaired(int nodes, boolean othersReturnWiped) {
        pool = new Pool(nodes, nodes, Math.min(nodes, 10), 1, 30);
        write(0);
        List<Integer> lost = pool.members(0).subList(0, 3);
        all().forEach(pool::losePower);
        all().stream().filter(node -> !lost.contains(node)).forEach(pool::start);
        if (othersReturnWiped) {
            lost.forEach(pool::startEmpty);
        }
        pool.clock.runFor(2_500 * MS);
        assertWritten(0);
        if (othersReturnWiped || nodes > Seat.PER_CELL) {
            pool.becomesWholeWithin(30 * SECOND);
        }
    }

    @Test
    void aRebootedZoneCountsAgainWithNoSwap() {
        pool = new Pool(1, 36, 9, 3, 600);
        List<Integer> zone = zone("z1");
        zone.forEach(pool::losePower);
        pool.clock.runFor(20 * SECOND);
        for (int node : zone) {
            pool.start(node);
            pool.clock.runFor(200 * MS);
        }
        pool.within(2 * SECOND, pool::whole);
        pool.clock.runFor(60 * SECOND);
        assertThat(pool.census().swapped()).isZero();
    }

    @Test
    void aRackThatDiesJustAfterAPowerCutStopsNoFailoverEvenWithRepairStopped() {
        pool = new Pool(2, 24, 6, 1, 120);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(SECOND);
        all().forEach(pool::losePower);
        all().forEach(pool::start);
        pool.clock.runFor(SECOND);
        pool.idsIn(0).forEach(pool::kill);
        for (int volume = 0; volume < 120; volume += 6) {
            assertThat(pool.answer(volume, new Action.Promote("s1", 1))
                            .state()
                            .record()
                            .epoch())
                    .isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aZoneThatBootsBehindACutCommitsWithTwoMembersMissing(boolean switchesWentFirst) {
        pool = new Pool(3, 36, 12, 3, 30);
        write(0);
        List<Integer> zone = zone("z0");
        List<Integer> missing = pool.members(0).subList(0, 2);
        if (switchesWentFirst) {
            pool.losePowerOutOfTouch(zone);
        } else {
            zone.forEach(pool::losePower);
        }
        pool.network.cut(node -> node > 0 && !zone.contains(node), zone::contains);
        zone.stream().filter(node -> !missing.contains(node)).forEach(pool::start);
        pool.clock.runFor(2_500 * MS);
        assertWritten(0);
        assertThat(pool.answer(0, new Action.Promote("s3", 1)).state().record().epoch())
                .isEqualTo(2);
    }

    @Test
    void aZoneThatLosesPowerAfterTheOthersIsConfirmedWithThreeNodesMissing() {
        pool = new Pool(18, 36, 12, 3, 5);
        List<Integer> zone = zone("z0");
        var trust = (DiskTrust) pool.at(zone.get(0)).node().replicas().trust();
        List<Integer> missing = trust.lineage.witnesses.subList(0, 3);
        all().stream().filter(node -> !zone.contains(node)).forEach(pool::losePower);
        pool.clock.runFor(2 * SECOND);
        zone.forEach(pool::losePower);
        List<Integer> rest =
                all().stream().filter(node -> !missing.contains(node)).toList();
        rest.forEach(pool::start);
        pool.clock.runFor(2_500 * MS);
        assertThat(rest).allMatch(node -> finding(node) == Finding.TRUSTED);
    }

    @Test
    void theLastFourMembersCanBeRebootedInTurns() {
        pool = new Pool(13, 7, 7, 1, 5);
        write(0);
        for (int node : all().subList(2, 7)) {
            pool.losePower(node);
            pool.clock.runFor(5 * SECOND);
        }
        all().subList(5, 7).forEach(pool::start);
        pool.clock.runFor(2_500 * MS);
        assertWritten(0);
    }

    @Test
    void aNodeThatStartsAloneAndLosesPowerAgainIsStillConfirmed() {
        pool = new Pool(4, 7, 7, 1, 5);
        write(0);
        all().forEach(pool::losePower);
        pool.start(pool.id(0));
        pool.clock.runFor(90 * SECOND);
        assertThat(finding(pool.id(0))).isEqualTo(Finding.SUSPECT);
        pool.losePower(pool.id(0));
        all().subList(0, 4).forEach(pool::start);
        pool.clock.runFor(2_500 * MS);
        assertWritten(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void oldDisksNeverStandInForTheHoldersOfAWrite(int old) {
        pool = new Pool(5, 12, 6, 1, 5);
        List<Integer> members = pool.members(0);
        image(members.subList(0, old));
        pool.clock.runFor(SECOND);
        writeOnlyTo(members.subList(0, 4));
        pool.network.isolate(members.subList(old, 4)::contains);
        restore(members.subList(0, old), false);
        assertNeverStaleFor(10 * SECOND);
        members.subList(0, old).forEach(node -> assertThat(finding(node)).isEqualTo(Finding.OLD));
        pool.network.heal();
        pool.becomesWholeWithin(30 * SECOND);
        assertWritten(0);
    }

    @Test
    void aZoneRestoredToOneMomentIsExposedFromOutsideAndKeepsItsRows() {
        pool = new Pool(6, 36, 12, 3, 5);
        image(zone("z0"));
        pool.clock.runFor(SECOND);
        write(0);
        restore(zone("z0"), false);
        assertNeverStaleFor(5 * SECOND);
        pool.clock.runFor(300 * SECOND);
        for (int node : pool.members(0)) {
            assertThat(finding(node)).isEqualTo(Finding.OLD);
            assertThat(pool.at(node).node().replicas().state(pool.routes.get(0).cell()))
                    .isNotNull();
        }
    }

    /** The image is from the node's last half second, which no witness has heard of. */
    @Test
    void aVoteThatADiskLostUnseenIsFetchedFromAPartner() {
        pool = new Pool(7, 7, 7, 1, 5);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(SECOND);
        List<Integer> members = pool.members(0);
        int forgetful = members.get(0);
        pool.network.cut(node -> node == forgetful, node -> node > 0);
        image(List.of(forgetful));
        pool.network.cut(node -> node < 0, members.subList(4, 7)::contains);
        pool.answer(0, new Action.Promote("s1", 1)); // Its decision is not announced for a while.
        pool.network.heal();
        restore(List.of(forgetful), false);
        pool.clock.runFor(100 * MS);
        assertThat(finding(forgetful)).isEqualTo(Finding.TRUSTED);
        pool.network.isolate(members.subList(1, 4)::contains);
        assertThat(pool.answer(0, new Action.Promote("s0", 1)).state().record().primary())
                .isEqualTo("s1");
    }

    @Test
    void anImageFromATimeOutOfTouchDoesNotMakeAQuorumOfFour() {
        pool = new Pool(8, 7, 7, 1, 5);
        List<Integer> members = pool.members(0);
        int forgetful = members.get(0);
        pool.network.cut(node -> node == forgetful, node -> node > 0);
        pool.clock.runFor(2 * SECOND);
        image(List.of(forgetful));
        writeOnlyTo(members.subList(0, 4));
        pool.network.isolate(members.subList(1, 4)::contains);
        restore(List.of(forgetful), false);
        assertNeverStaleFor(5 * SECOND);
        assertThat(finding(forgetful)).isEqualTo(Finding.SUSPECT);

        pool.losePower(forgetful);
        pool.start(forgetful);
        assertNeverStaleFor(5 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void oldDisksWhoseOnlyWitnessesWereCutOffBeforeTheImageMakeNoQuorum(int old) {
        pool = new Pool(14, 7, 7, 1, 5);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(SECOND);
        List<Integer> members = pool.members(0);
        pool.network.isolate(members.subList(4, 7)::contains);
        pool.clock.runFor(3 * SECOND);
        image(members.subList(0, old));
        write(0);
        members.subList(0, 4).forEach(pool::losePower);
        pool.network.heal();
        for (int node : members.subList(0, old)) {
            pool.storage(node).disk().restore(images.get(node));
            pool.start(node);
        }
        assertNeverStaleFor(10 * SECOND);
    }

    @Test
    void realDisksStillCountAfterCopiesOfThemHaveRun() {
        pool = new Pool(15, 7, 7, 1, 5);
        write(0);
        all().forEach(pool::losePower);
        image(all());
        all().forEach(node -> pool.start(node, true));
        pool.clock.runFor(90 * SECOND);
        for (int node : all()) {
            restore(List.of(node), false);
            pool.clock.runFor(5 * SECOND);
        }
        assertWritten(0);
    }

    @Test
    void aRestartWhileTheFourthMemberIsLateKeepsTheChanceOfAProof() {
        pool = new Pool(16, 7, 7, 1, 5);
        write(0);
        all().forEach(pool::losePower);
        all().subList(0, 3).forEach(pool::start);
        all().subList(4, 7).forEach(pool::startEmpty);
        pool.clock.runFor(90 * SECOND);
        pool.kill(pool.id(0));
        pool.start(pool.id(0));
        pool.clock.runFor(5 * SECOND);
        pool.start(pool.id(3));
        pool.clock.runFor(2_500 * MS);
        assertWritten(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_250, 1_300, 1_350, 1_400})
    void aSecondPowerCutJustAfterTheBootLeavesFourMembersEnough(int afterMs) {
        pool = new Pool(afterMs, 12, 6, 1, 5);
        write(0);
        List<Integer> lost = pool.members(0).subList(0, 3);
        List<Integer> rest = all().stream().filter(node -> !lost.contains(node)).toList();
        all().forEach(pool::losePower);
        rest.forEach(pool::start);
        pool.clock.runFor(afterMs * MS);
        rest.forEach(pool::losePower);
        rest.forEach(pool::start);
        pool.clock.runFor(2_500 * MS);
        assertWritten(0);
    }

    @Test
    void theRealDiskIsOldOnceAnImageOfItHasVoted() {
        pool = new Pool(9, 12, 6, 1, 5);
        int node = pool.id(3);
        pool.losePower(node);
        image(List.of(node));
        pool.start(node);
        pool.clock.runFor(200 * MS);
        restore(List.of(node), false);
        pool.clock.runFor(SECOND);
        assertThat(finding(node)).isEqualTo(Finding.OLD);
    }

    @Test
    void aRunningNodeIsOldOnceItsWitnessesHaveHeardACloneOfIt() {
        pool = new Pool(17, 7, 7, 1, 5);
        int node = pool.id(3);
        Tick own = ((DiskTrust) pool.at(node).node().replicas().trust()).lineage.latest();
        var ofClone = new Tick(own.history(), own.branch() + 1, own.counter() + 1);
        pool.client.tell(all(), WitnessService.TICK, Priority.HEARTBEAT, new WitnessService.Report(node, ofClone));
        pool.clock.runFor(600 * MS);
        assertThat(finding(node)).isEqualTo(Finding.OLD);
    }

    @Test
    void aClusterRestoredFromFilesWaitsForAnOperator() {
        pool = new Pool(10, 7, 7, 1, 5);
        image(all());
        write(0);
        restore(all(), true);
        assertNeverStaleFor(70 * SECOND);
        all().forEach(pool::losePower);
        all().forEach(pool::start);
        assertNeverStaleFor(5 * SECOND);
    }

    @Test
    void aFolderThatWasMovedVotesAsSuspectUntilItsSeatsAreRenewed() {
        pool = new Pool(11, 7, 7, 1, 5);
        pool.losePower(pool.id(2));
        pool.start(pool.id(2), true);
        pool.within(SECOND, () -> finding(pool.id(2)) != Finding.ASKING);
        assertThat(finding(pool.id(2))).isEqualTo(Finding.SUSPECT);
        pool.becomesWholeWithin(30 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"true, CURRENT", "false, INTACT"})
    void onlyAnUncleanStopCostsTheShortcutsAndTheScrubWinsThemBack(boolean clean, Standing after) {
        pool = new Pool(12, 7, 7, 1, 5);
        int node = pool.id(2);
        if (clean) {
            pool.await(done -> pool.at(node).node().diskCheck().stop(() -> done.accept(true)));
        }
        pool.losePower(node);
        pool.start(node);
        pool.clock.runFor(SECOND);
        assertThat(standingOfSeat(node)).isEqualTo(after);
        pool.clock.runFor(610 * SECOND);
        assertThat(standingOfSeat(node)).isEqualTo(Standing.CURRENT);
    }

    private Standing standingOfSeat(int node) {
        Seat seat = pool.newest(pool.routes.get(0).cell()).membership().seatOf(node);
        return pool.at(node).node().replicas().trust().standing(seat.incarnation(), seat.serial());
    }

    private void image(List<Integer> nodes) {
        nodes.forEach(node -> images.put(node, pool.storage(node).disk().snapshot()));
    }

    private void restore(List<Integer> nodes, boolean fromFiles) {
        nodes.forEach(pool::losePower);
        nodes.forEach(node -> pool.storage(node).disk().restore(images.get(node)));
        nodes.forEach(node -> pool.start(node, fromFiles));
    }

    private void writeOnlyTo(List<Integer> holders) {
        pool.network.cut(node -> node < 0, node -> !holders.contains(node));
        write(0);
        pool.clock.runFor(10 * MS);
        pool.network.heal();
    }

    private void write(int volume) {
        pool.answer(volume, Transaction.cas(KEY, Bytes.EMPTY, VALUE));
    }

    private void assertWritten(int volume) {
        assertThat(pool.answer(volume, Transaction.get(KEY)).result().values()).containsExactly(VALUE);
    }

    private void assertNeverStaleFor(long durationNs) {
        for (long endNs = pool.clock.nowNs() + durationNs; pool.clock.nowNs() < endNs; pool.clock.runFor(100 * MS)) {
            if (pool.run(0, Transaction.get(KEY)) instanceof Outcome.Answered answered) {
                assertThat(answered.result().values()).containsExactly(VALUE);
            }
        }
    }

    private Finding finding(int node) {
        return pool.at(node).node().diskCheck().finding();
    }

    private List<Integer> all() {
        return IntStream.range(0, pool.infos.size()).mapToObj(pool::id).toList();
    }

    private List<Integer> zone(String name) {
        return pool.infos.stream()
                .filter(node -> node.site().zone().equals(name))
                .map(NodeInfo::id)
                .toList();
    }
}
