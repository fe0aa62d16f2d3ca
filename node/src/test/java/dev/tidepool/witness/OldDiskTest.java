package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.consensus.Standing;
import dev.tidepool.driver.Outcome;
import dev.tidepool.health.Health;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.Medium;
import dev.tidepool.witness.DiskCheck.Finding;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restored and cloned disks, on whole nodes. */
class OldDiskTest extends DiskStories {
    /** The only witnesses that answer last heard the node just before its image was taken, so they confirm it. */
    @Test
    void oneOldDiskThatItsWitnessesConfirmGivesNoEpochTwice() {
        pool = new Pool(19, 7, 7, 1, 5);
        List<Integer> members = pool.members(0);
        int forgetful = members.get(0);
        image(List.of(forgetful));
        members.subList(4, 7).forEach(pool::kill);
        assertThat(primaryAfterPromoting("s1")).isEqualTo("s1");
        members.subList(1, 4).forEach(pool::kill);
        restore(List.of(forgetful), false);
        members.subList(4, 7).forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        assertThat(finding(forgetful)).isEqualTo(Finding.UNWITNESSED);
        assertThat(pool.run(0, new Action.Promote("s0", 1))).isNotInstanceOf(Outcome.Answered.class);

        pool.start(members.get(1));
        pool.clock.runFor(2 * SECOND);
        assertThat(primaryAfterPromoting("s0")).isEqualTo("s1");
    }

    /** The restored node hears either nobody, or only the two members that missed the end of the vouch. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void anImageFromTheTimeOfAStandingVouchDoesNotBringItBack(int unaware) {
        pool = new Pool(22, 7, 7, 1, 5);
        List<Integer> members = pool.members(0);
        int forgetful = members.get(0);
        List<Integer> behind = members.subList(4, 7);
        int aware = behind.get(2);
        setStandingVouch(true);
        image(List.of(forgetful));
        behind.subList(0, unaware).forEach(pool::kill);
        setStandingVouch(false);
        behind.subList(unaware, 3).forEach(pool::kill);
        assertThat(primaryAfterPromoting("s1")).isEqualTo("s1");
        members.subList(1, 4).forEach(pool::kill);
        IntPredicate apart = node -> node == (unaware == 0 ? forgetful : aware);
        pool.network.cut(apart, node -> node > 0);
        pool.network.cut(node -> node > 0, apart);
        restore(List.of(forgetful), false);
        behind.forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        assertThat(pool.run(0, new Action.Promote("s0", 1))).isNotInstanceOf(Outcome.Answered.class);

        pool.network.heal();
        pool.start(members.get(1));
        pool.clock.runFor(2 * SECOND);
        assertThat(primaryAfterPromoting("s0")).isEqualTo("s1");
    }

    /** The original keeps its mark, and wakes where no witness of its clone can reach it. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aNodeThatWakesCutOffAfterItsCloneRanGivesNoEpochTwice(int besideTheClone) {
        pool = new Pool(20, 7, 7, 1, 5);
        List<Integer> members = pool.members(0);
        int cloned = members.get(0);
        members.subList(1 + besideTheClone, 7).forEach(pool::kill);
        Runnable wakeOriginal = pool.replaceWithClone(cloned);
        pool.clock.runFor(3 * SECOND);
        boolean cloneGranted = pool.run(0, new Action.Promote("s1", 1)) instanceof Outcome.Answered;
        assertThat(cloneGranted).isEqualTo(besideTheClone == 4);

        members.subList(1, 4).forEach(pool::kill);
        wakeOriginal.run();
        members.subList(1 + besideTheClone, 7).forEach(pool::start);
        pool.clock.runFor(2 * SECOND);
        if (pool.run(0, new Action.Promote("s0", 1)) instanceof Outcome.Answered answered) {
            assertThat(answered.state().record().primary()).isEqualTo(cloneGranted ? "s1" : "s0");
        }
    }

    /** The images are from the nodes' last half second. A quorum of five allows for only one such disk. */
    @Test
    void aVoteThatTwoDisksLostUnseenIsFetchedFromAPartner() {
        List<Integer> members = promoteAfterImagingTwo();
        List<Integer> forgetful = members.subList(0, 2);
        restore(forgetful, false);
        pool.clock.runFor(100 * MS);
        assertThat(forgetful).allMatch(node -> finding(node) == Finding.UNWITNESSED);
        pool.network.isolate(members.subList(2, 4)::contains);
        assertThat(primaryAfterPromoting("s0")).isEqualTo("s1");
    }

    /** The delays put the return at different points between two probes, and long after the partners were given up. */
    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750, 20_000})
    void aPartnerThatWasSilentIsAskedForSuchAVoteAsSoonAsItIsBack(int delayMs) {
        List<Integer> members = promoteAfterImagingTwo();
        List<Integer> holders = members.subList(2, 4);
        holders.forEach(pool::kill);
        restore(members.subList(0, 2), false);
        Health health = pool.at(members.get(0)).node().health();
        Predicate<Integer> silent = node -> health.diagnosis(node).silent();
        pool.within(5 * SECOND, () -> holders.stream().allMatch(silent));
        pool.clock.runFor(delayMs * MS);
        holders.forEach(pool::start);
        pool.within(5 * SECOND, () -> holders.stream().noneMatch(silent));
        pool.clock.runFor(100 * MS);
        pool.network.isolate(holders::contains);
        assertThat(primaryAfterPromoting("s0")).isEqualTo("s1");
    }

    /** Only the first four members vote, and the first two have images from just before. */
    private List<Integer> promoteAfterImagingTwo() {
        pool = new Pool(7, 7, 7, 1, 5);
        stopRepair();
        List<Integer> members = pool.members(0);
        List<Integer> forgetful = members.subList(0, 2);
        pool.network.cut(forgetful::contains, node -> node > 0);
        image(forgetful);
        pool.network.cut(node -> node < 0, members.subList(4, 7)::contains);
        primaryAfterPromoting("s1"); // Its decision is not announced for a while.
        pool.network.heal();
        return members;
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "3, true"})
    void oldDisksNeverStandInForTheHoldersOfAWrite(int old, boolean vouched) {
        pool = new Pool(5, 12, 6, 1, 5);
        setStandingVouch(vouched);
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
    @Medium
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

    @Test
    @Medium
    void aZoneRestoredBehindACutAnswersNothingUntilItIsExposed() {
        pool = new Pool(6, 36, 12, 3, 5);
        List<Integer> zone = zone("z0");
        image(zone);
        pool.clock.runFor(SECOND);
        write(0);
        pool.clock.runFor(SECOND); // Or the decision's announcement would reach the restored nodes.
        pool.network.cut(node -> node > 0 && !zone.contains(node), zone::contains);
        restore(zone, false);
        assertNeverStaleFor(70 * SECOND);
        zone.forEach(pool::kill);
        zone.forEach(pool::start);
        assertNeverStaleFor(5 * SECOND);
        pool.network.heal();
        assertNeverStaleFor(5 * SECOND);
        assertThat(zone).allMatch(node -> finding(node) == Finding.OLD);
    }

    /** Its count of ticks stands for all of its memory. It is found old a second time too. */
    @Test
    void aNodeThatIsResumedFromASnapshotOfItsMemoryIsOldAtItsNextTick() {
        pool = new Pool(17, 7, 7, 1, 5);
        int node = pool.id(3);
        Lineage lineage = ((DiskTrust) pool.at(node).node().replicas().trust()).lineage;
        for (int resumes = 0; resumes < 2; resumes++) {
            long snapshot = lineage.tick;
            pool.clock.runFor(SECOND);
            lineage.tick = snapshot;
            assertThat(pool.clock.runUntil(() -> standingOfSeat(node) == Standing.VOID, 600 * MS))
                    .isTrue();
            assertThat(finding(node)).isEqualTo(Finding.OLD);
            pool.becomesWholeWithin(30 * SECOND);
        }
    }

    @Test
    void aTickThatComesLateMakesNoDiskOld() {
        pool = new Pool(17, 7, 7, 1, 5);
        int node = pool.id(3);
        Tick late = ((DiskTrust) pool.at(node).node().replicas().trust()).lineage.latest();
        pool.clock.runFor(5 * SECOND);
        pool.client.tell(all(), WitnessService.TICK, Priority.HEARTBEAT, new WitnessService.Report(node, late));
        pool.clock.runFor(SECOND);
        assertThat(finding(node)).isEqualTo(Finding.TRUSTED);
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
        stopRepair();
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClusterRestoredFromFilesWaitsForAnOperator(boolean vouched) {
        pool = new Pool(10, 7, 7, 1, 5);
        setStandingVouch(vouched);
        image(all());
        write(0);
        restore(all(), true);
        assertNeverStaleFor(70 * SECOND);
        all().forEach(pool::losePower);
        all().forEach(pool::start);
        assertNeverStaleFor(5 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFolderThatWasMovedVotesAsSuspectUntilItsSeatsAreRenewed(boolean vouched) {
        pool = new Pool(11, 7, 7, 1, 5);
        setStandingVouch(vouched);
        pool.losePower(pool.id(2));
        pool.start(pool.id(2), true);
        pool.within(SECOND, () -> finding(pool.id(2)) != Finding.ASKING);
        assertThat(finding(pool.id(2))).isEqualTo(Finding.SUSPECT);
        pool.becomesWholeWithin(30 * SECOND);
    }

    private String primaryAfterPromoting(String server) {
        return pool.answer(0, new Action.Promote(server, 1)).state().record().primary();
    }
}
