package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Standing;
import dev.tidepool.repair.Census;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.Freshness;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Medium;
import dev.tidepool.witness.DiskCheck.Finding;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Power cuts on whole nodes with true disks. Most stories run with and without the standing vouch. */
class RebootTest extends DiskStories {
    @ParameterizedTest
    @CsvSource({
        "7, false, false", "7, true, false", "12, false, false", "12, true, false", "40, true, false",
        "7, false, true", "7, true, true", "12, false, true", "12, true, true", "40, true, true"
    })
    @Medium
    void justEnoughMembersCommitAndTheCellIsThenRepaired(int nodes, boolean othersReturnWiped, boolean vouched) {
        pool = new Pool(nodes, nodes, Math.min(nodes, 10), 1, 30);
        int needed = setStandingVouch(vouched);
        write(0);
        List<Integer> lost = pool.members(0).subList(needed, 7);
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
    void fourMembersCommitOnlyWhileTheStandingVouchIsGiven() {
        pool = new Pool(21, 7, 7, 1, 5);
        stopRepair();
        write(0);
        all().forEach(pool::losePower);
        all().subList(0, 4).forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        assertThat(commits(0)).isFalse();
        setStandingVouch(true);
        assertWritten(0);
        setStandingVouch(false);
        assertThat(commits(0)).isFalse();
    }

    @Test
    void theStandingVouchAppliesToFourMembersOnTwoMachines() {
        pool = Pool.twoToAMachine(24, 8, 20);
        setStandingVouch(true);
        List<Integer> four = all().subList(0, 4);
        int volume = IntStream.range(0, 20)
                .filter(each -> pool.members(each).containsAll(four))
                .findFirst()
                .orElseThrow();
        all().forEach(pool::losePower);
        four.forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        assertThat(commits(volume)).isTrue();
        assertThat(Freshness.peersElsewhere(pool.infos))
                .as("silent nodes that fail an `off`")
                .isEqualTo(2);
    }

    /** They take themselves for cut off, so they go on watching their dead neighbours and may never ping each other. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theStandingVouchSoonAppliesToFourMembersAmongManyDeadNodes(int seed) {
        pool = new Pool(seed, 12, 12, 1, 5);
        setStandingVouch(true);
        List<Integer> four = pool.members(0).subList(0, 4);
        all().forEach(pool::losePower);
        four.forEach(pool::start);
        pool.clock.runFor(5 * SECOND);
        assertThat(four)
                .allMatch(node -> pool.at(node).node().roster().freshness().isCrossChecked());
        assertThat(commits(0)).isTrue();
    }

    @Test
    @Medium
    void theCellsOfAZoneThatBootsBehindACutAreNotCountedAsHealthy() {
        pool = new Pool(3, 20, 5, 2, 30); // The zone is the larger of two, or it would count no cell at all.
        List<Integer> zone = zone("z0");
        zone.forEach(pool::losePower);
        pool.network.cut(node -> node > 0 && !zone.contains(node), zone::contains);
        zone.forEach(pool::start);
        pool.clock.runFor(30 * SECOND);
        assertThat(commits(0)).isFalse();
        Census census = zone.stream()
                .map(node -> pool.at(node).node().repair().census())
                .reduce(Census.EMPTY, Census::plus);
        assertThat(census.cellsWith(0)).as("%s", census).isPositive().isEqualTo(census.cellsWithAtMost(7));
        pool.network.heal();
        pool.becomesWholeWithin(120 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPowerCutAwaitsNoZoneThatWasDrainedOrRemoved(boolean removedAfterwards) {
        pool = new Pool(3, 16, 8, 2, 1);
        List<Integer> home = zone("z0");
        assertThat(home).containsAll(pool.members(0));
        var change = new RosterChange();
        pool.infos.stream()
                .filter(node -> !home.contains(node.id()))
                .forEach(node -> change.setRole(node.name(), removedAfterwards ? NodeRole.REMOVED : NodeRole.DRAINING));
        if (!removedAfterwards) {
            pool.change(change);
        }
        pool.clock.runFor(30 * SECOND);
        zone("z1").forEach(pool::kill);
        home.forEach(pool::losePower);
        home.forEach(pool::start);
        pool.clock.runFor(5 * SECOND);
        if (removedAfterwards) {
            assertThat(commits(0)).isFalse();
            pool.change(change);
            pool.clock.runFor(5 * SECOND);
        }
        assertThat(commits(0)).isTrue();
    }

    @Test
    void aRestoredZoneAsksTheSuccessorsOfItsDrainedWitnesses() {
        pool = new Pool(3, 16, 8, 2, 1);
        List<Integer> home = zone("z0");
        List<Integer> leavers = zone("z1");
        stopRepair();
        image(home);
        for (int i = 0; i < 6; i++) {
            pool.addNode();
        }
        var drain = new RosterChange();
        pool.infos.stream()
                .filter(node -> leavers.contains(node.id()))
                .forEach(node -> drain.setRole(node.name(), NodeRole.DRAINING));
        pool.change(drain);
        pool.clock.runFor(10 * SECOND);
        write(0);
        pool.clock.runFor(SECOND);
        leavers.forEach(pool::kill);

        restore(home, false);
        assertNeverStaleFor(30 * SECOND);
        assertThat(home).allMatch(node -> finding(node) == Finding.OLD);
    }

    /** The brief promises an answer to any majority. But one of the four may be an old disk. */
    @Test
    void fourMembersOfWhichOneHasRebootedCommit() {
        pool = new Pool(25, 7, 7, 1, 1);
        all().subList(3, 7).forEach(pool::losePower);
        pool.start(pool.id(3));
        pool.clock.runFor(70 * SECOND);
        expectACommitWithNoVouch("four-members-wait-for-vouch");
    }

    /** The three may have voted with the dead member during their cut, and come back on older images. */
    @Test
    void sixMembersCommitThoughThreeLostTheirNetworkBeforeTheirPower() {
        pool = new Pool(25, 7, 7, 1, 1);
        pool.clock.runFor(5 * SECOND);
        pool.losePowerOutOfTouch(all().subList(0, 3));
        pool.kill(pool.id(6));
        all().subList(0, 3).forEach(pool::start);
        pool.clock.runFor(70 * SECOND);
        expectACommitWithNoVouch("cut-before-power-loss-stalls-six-members");
    }

    /** To the six nodes this is the story above. */
    @Test
    void countingThoseThreeWouldLoseAWrite() {
        pool = new Pool(25, 7, 7, 1, 1);
        pool.clock.runFor(5 * SECOND);
        List<Integer> three = all().subList(0, 3);
        three.forEach(node -> pool.network.cut(from -> from == node, to -> to > 0));
        pool.network.cut(from -> from < 0, all().subList(3, 6)::contains);
        pool.clock.runFor(2 * SECOND);
        image(three);
        write(0);
        pool.kill(pool.id(6));
        three.forEach(pool::losePower);
        pool.clock.runFor(30 * SECOND);
        pool.network.heal();
        three.forEach(node -> pool.storage(node).disk().restore(images.get(node)));
        three.forEach(pool::start);
        assertNeverStaleFor(20 * SECOND);
        assertThat(three).allMatch(node -> finding(node) == Finding.SUSPECT);
    }

    @Test
    void sixMembersCommitThoughTwoAreSuspectOneRebootedAndTheSeventhIsWiped() {
        pool = new Pool(25, 7, 7, 1, 1);
        pool.clock.runFor(5 * SECOND);
        pool.losePowerOutOfTouch(all().subList(0, 2));
        pool.losePower(pool.id(2));
        pool.kill(pool.id(6));
        all().subList(0, 3).forEach(pool::start);
        pool.startEmpty(pool.id(6));
        pool.clock.runFor(70 * SECOND);
        assertTwoSuspectsAndOneUnwitnessed();
        expectACommitWithNoVouch("two-suspects-and-a-wipe-stick-cells");
    }

    /** Every disk has the same finding as in the story above. */
    @Test
    void countingThoseSixWouldLoseAWrite() {
        pool = new Pool(25, 7, 7, 1, 1);
        pool.clock.runFor(5 * SECOND);
        List<Integer> three = all().subList(0, 3);
        pool.network.cut(all().subList(0, 2)::contains, to -> to > 0);
        pool.network.cut(from -> from < 0, all().subList(3, 6)::contains);
        pool.clock.runFor(2 * SECOND);
        image(three);
        write(0);
        pool.kill(pool.id(6));
        three.forEach(pool::losePower);
        pool.clock.runFor(30 * SECOND);
        pool.network.heal();
        three.forEach(node -> pool.storage(node).disk().restore(images.get(node)));
        three.forEach(pool::start);
        pool.startEmpty(pool.id(6));
        assertNeverStaleFor(20 * SECOND);
        assertTwoSuspectsAndOneUnwitnessed();
    }

    /** Whatever the bug, a vouch must end the wait. */
    private void expectACommitWithNoVouch(String bug) {
        boolean alone = commits(0);
        pool.running.values().forEach(each -> each.node().diskCheck().vouch(false));
        pool.clock.runFor(SECOND);
        assertThat(commits(0)).as("after a vouch").isTrue();
        KnownBug.expect(
                bug,
                "with no vouch",
                () -> assertThat(alone).as("with no vouch").isTrue());
    }

    private void assertTwoSuspectsAndOneUnwitnessed() {
        assertThat(all().subList(0, 3).stream().map(this::finding))
                .containsExactly(Finding.SUSPECT, Finding.SUSPECT, Finding.UNWITNESSED);
    }

    /** They lost only ticks, but no witness knows that. */
    @Test
    void anIdleZoneOutlivesDisksThatLoseTheirLastSyncs() {
        pool = new Pool(3, 36, 12, 3, 30);
        write(0);
        pool.clock.runFor(5 * SECOND);
        List<Integer> zone = zone("z0");
        image(zone);
        pool.clock.runFor(600 * MS);
        restore(zone, false);
        pool.clock.runFor(10 * SECOND);
        KnownBug.expect(
                "lost-ticks-void-a-zone",
                "disks found old",
                () -> assertThat(zone).as("disks found old").noneMatch(node -> finding(node) == Finding.OLD));
    }

    /** To every node this is the story above, but for a write after the last ticks that the witnesses heard. */
    @Test
    @Medium
    void forgivingThoseTicksWouldLoseAWrite() {
        pool = new Pool(3, 36, 12, 3, 30);
        pool.clock.runFor(5 * SECOND);
        List<Integer> zone = zone("z0");
        assertThat(zone).containsAll(pool.members(0));
        image(zone);
        pool.clock.runFor(600 * MS);
        pool.network.cut(zone::contains, node -> node > 0 && !zone.contains(node));
        write(0);
        pool.clock.runFor(10 * MS); // Or the write's last packets would reach the restarted nodes.
        restore(zone, false);
        pool.network.heal();
        assertNeverStaleFor(20 * SECOND);
    }

    /** Repair offers them seats in each boot, which no quorum can decide. */
    @ParameterizedTest
    @ValueSource(ints = {6, 70})
    @Medium
    void fourMembersInALoopOfRebootsKeepTheirSeatsAndShowThatTheyWait(int reboots) {
        pool = new Pool(22, 7, 7, 1, 2);
        write(0);
        all().forEach(pool::losePower);
        List<Integer> four = all().subList(0, 4);
        four.forEach(pool::start);
        for (int boot = 0; boot < reboots; boot++) {
            pool.clock.runFor(30 * SECOND);
            four.forEach(pool::losePower);
            four.forEach(pool::start);
        }
        pool.clock.runFor(30 * SECOND);
        assertThat(four).allMatch(node -> standingOfSeat(node).votes());
        assertThat(four.stream()
                        .mapToLong(node -> pool.at(node).node().repair().cellsAwaitingVouch())
                        .sum())
                .isEqualTo(pool.cells());
        all().subList(4, 7).forEach(pool::start);
        pool.becomesWholeWithin(90 * SECOND);
        assertWritten(0);
    }

    @Test
    void witnessesThatRestartStillKnowThatTheyRebooted() {
        pool = new Pool(23, 7, 7, 1, 5);
        write(0);
        int late = pool.id(4);
        all().stream().filter(node -> node != late).forEach(pool::losePower);
        pool.clock.runFor(3 * SECOND);
        pool.losePower(late);
        all().subList(0, 4).forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        all().subList(0, 2).forEach(pool::kill);
        all().subList(0, 2).forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        pool.start(late);
        pool.clock.runFor(10 * SECOND);
        assertWritten(0);
    }

    /** The zone's nodes stop in turn, or all lose their network first. Two never return, and the rest boot in turn. */
    @ParameterizedTest
    @CsvSource({"0, false", "400, false", "-1, false", "0, true", "400, true", "-1, true"})
    @Medium
    void everyCellOfAZoneCommitsSoonAfterItsPowerCutAndIsThenRenewed(int stopGapMs, boolean vouched) {
        pool = new Pool(1, 54, 18, 3, 180);
        setStandingVouch(vouched);
        List<Integer> zone = zone("z1");
        if (stopGapMs < 0) {
            pool.losePowerOutOfTouch(zone);
        } else {
            for (int node : zone) {
                pool.losePower(node);
                pool.clock.runFor(stopGapMs * MS);
            }
        }
        pool.clock.runFor(20 * SECOND);
        for (int node : zone.subList(2, zone.size())) {
            pool.start(node);
            pool.clock.runFor(200 * MS);
        }
        pool.clock.runFor(2_500 * MS);
        assertThat(IntStream.range(0, 180)).allMatch(this::commits);
        zone.subList(0, 2).forEach(pool::startEmpty);
        pool.becomesWholeWithin(30 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRackThatDiesJustAfterAPowerCutStopsNoFailoverEvenWithRepairStopped(boolean vouched) {
        pool = new Pool(2, 24, 6, 1, 120);
        int needed = setStandingVouch(vouched);
        stopRepair();
        all().forEach(pool::losePower);
        all().forEach(pool::start);
        pool.clock.runFor(SECOND);
        pool.idsIn(0).forEach(pool::kill);
        for (int volume = 0; volume < 120; volume += 6) {
            assertThat(pool.members(volume))
                    .filteredOn(pool.running::containsKey)
                    .hasSizeGreaterThanOrEqualTo(needed);
            assertThat(pool.answer(volume, new Action.Promote("s1", 1))
                            .state()
                            .record()
                            .epoch())
                    .isEqualTo(2);
        }
    }

    /** Each container begins with a chown of its files, so each folder that returns is a copy. */
    @ParameterizedTest
    @CsvSource({"3, node, 0", "3, rack, 0", "3, zone, 0", "3, zone, 400", "1, node, 0", "1, rack, 0"})
    @Medium
    void copiesNeedNoOperatorWhileOtherNodesKeptRunning(int zones, String lost, int stopGapMs) {
        pool = new Pool(1, 54, 18, zones, 180);
        List<Integer> nodes = switch (lost) {
            case "zone" -> zone("z1");
            case "rack" -> pool.idsIn(1);
            default -> List.of(pool.id(1));
        };
        for (int node : nodes) {
            pool.losePower(node);
            pool.clock.runFor(stopGapMs * MS);
        }
        pool.clock.runFor(20 * SECOND);
        nodes.forEach(node -> pool.start(node, true));
        pool.clock.runFor(2_500 * MS);
        assertThat(nodes).noneMatch(node -> finding(node) == Finding.COPY);
        assertThat(IntStream.range(0, 180)).allMatch(this::commits);
        pool.within(
                30 * SECOND,
                () -> pool.routes.stream()
                        .flatMap(route -> pool.newest(route.cell()).membership().seats().stream())
                        .allMatch(seat -> pool.at(seat.node())
                                .node()
                                .replicas()
                                .trust()
                                .standing(seat.incarnation())
                                .isProven()));
        pool.becomesWholeWithin(SECOND);
    }

    /** Nobody outside heard the last ticks, or a member is missing where seven suspects must all answer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Medium
    void aZoneOfCopiesThatCouldHideAWriteWaitsForAVouch(boolean switchesWentFirst) {
        pool = new Pool(3, 36, 12, 3, 30);
        write(0);
        int missing = switchesWentFirst ? 0 : pool.members(0).get(0);
        List<Integer> zone = zone("z0");
        if (switchesWentFirst) {
            pool.losePowerOutOfTouch(zone);
        } else {
            zone.forEach(pool::losePower);
        }
        List<Integer> back = zone.stream().filter(node -> node != missing).toList();
        back.forEach(node -> pool.start(node, true));
        pool.clock.runFor(10 * SECOND);
        assertThat(commits(0)).isFalse();
        back.forEach(node -> pool.at(node).node().replicas().trust().vouch());
        pool.clock.runFor(2_500 * MS);
        assertWritten(0);
    }

    @Test
    void aClusterThatRestartsWithItsMarksIsTrustedThoughItsFilesWereTouched() {
        pool = new Pool(12, 7, 7, 1, 5);
        write(0);
        all().forEach(pool::kill);
        all().forEach(node -> pool.start(node, true));
        pool.clock.runFor(2_500 * MS);
        assertThat(all()).allMatch(node -> finding(node) == Finding.TRUSTED);
        assertWritten(0);
    }

    /** Until one of these ends its doubt, it cannot be told from a zone that was restored. */
    @ParameterizedTest
    @CsvSource({"false, standing", "true, standing", "false, vouch", "true, vouch", "false, link", "true, link"})
    @Medium
    void aZoneThatBootsBehindACutCommitsWithTwoMembersMissing(boolean switchesWentFirst, String relief) {
        pool = new Pool(3, 36, 12, 3, 30);
        setStandingVouch(relief.equals("standing"));
        write(0);
        List<Integer> zone = zone("z0");
        List<Integer> missing = pool.members(0).subList(0, 2);
        if (switchesWentFirst) {
            pool.losePowerOutOfTouch(zone);
        } else {
            zone.forEach(pool::losePower);
        }
        List<Integer> back =
                zone.stream().filter(node -> !missing.contains(node)).toList();
        int linked = relief.equals("link") ? back.get(0) : 0;
        pool.network.cut(node -> node > 0 && !zone.contains(node), node -> node != linked && zone.contains(node));
        back.forEach(pool::start);
        if (relief.equals("vouch")) {
            pool.clock.runFor(5 * SECOND);
            assertThat(back).allMatch(node -> finding(node) == Finding.ASKING);
            back.forEach(node -> pool.at(node).node().replicas().trust().vouch());
        }
        pool.clock.runFor(2_500 * MS);
        assertWritten(0);
        assertThat(pool.answer(0, new Action.Promote("s3", 1)).state().record().epoch())
                .isEqualTo(2);
    }

    @Test
    void aZoneThatIsCutOffNeedsNoOtherWhileSomeOfItsNodesKeepRunning() {
        pool = new Pool(3, 36, 12, 3, 30);
        write(0);
        List<Integer> zone = zone("z0");
        pool.network.cut(node -> node > 0 && !zone.contains(node), zone::contains);
        List<Integer> members = pool.members(0);
        members.forEach(pool::losePower);
        members.subList(2, 7).forEach(pool::start);
        pool.clock.runFor(2_500 * MS);
        assertWritten(0);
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
        assertThat(rest).allMatch(node -> finding(node) == Finding.UNWITNESSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastMembersCanBeRebootedInTurns(boolean vouched) {
        pool = new Pool(13, 7, 7, 1, 5);
        int needed = setStandingVouch(vouched);
        write(0);
        for (int node : all().subList(2, 7)) {
            pool.losePower(node);
            pool.clock.runFor(5 * SECOND);
        }
        all().subList(9 - needed, 7).forEach(pool::start);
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
        all().subList(0, 5).forEach(pool::start);
        pool.clock.runFor(2_500 * MS);
        assertWritten(0);
    }

    @Test
    void aRestartWhileTheLastMemberIsLateKeepsTheChanceOfAProof() {
        pool = new Pool(16, 7, 7, 1, 5);
        write(0);
        all().forEach(pool::losePower);
        all().subList(0, 3).forEach(pool::start);
        all().subList(5, 7).forEach(pool::startEmpty);
        pool.clock.runFor(90 * SECOND);
        pool.kill(pool.id(0));
        pool.start(pool.id(0));
        pool.clock.runFor(5 * SECOND);
        all().subList(3, 5).forEach(pool::start);
        pool.clock.runFor(2_500 * MS);
        assertWritten(0);
    }

    /** The second cut meets every step of the first start, and of the renewal that follows it. */
    @ParameterizedTest
    @ValueSource(ints = {2, 20, 60, 100, 300, 850, 900, 950, 1_000, 1_050, 1_100, 1_250, 1_300, 1_350, 1_400, 2_900})
    @Medium
    void aSecondPowerCutJustAfterTheBootLeavesFiveMembersEnough(int afterMs) {
        pool = new Pool(afterMs, 12, 6, 1, 5);
        write(0);
        List<Integer> lost = pool.members(0).subList(0, 2);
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
    void aSeatThatWasOnlyOfferedOutlivesTheNextReboot() {
        pool = new Pool(22, 7, 7, 1, 1);
        stopRepair();
        int node = pool.id(2);
        pool.losePower(node);
        pool.start(node);
        pool.clock.runFor(SECOND);
        var offer = new Offer(List.of(), List.of(pool.newest(pool.routes.get(0).cell())));
        Seat offered = pool.ask(node, Consensus.OFFER, offer).seats().get(0).orElseThrow();
        pool.losePower(node);
        pool.start(node);
        pool.clock.runFor(2 * SECOND);
        assertThat(pool.at(node)
                        .node()
                        .replicas()
                        .trust()
                        .standing(offered.incarnation())
                        .votes())
                .isTrue();
    }

    @Test
    void aCrashThatLosesAPromiseCostsOnlyTheShortcutsAndRepairWinsThemBack() {
        pool = Pool.unanchored(12, 7, 7, 5);
        int node = pool.id(2);
        CellState state = pool.newest(pool.routes.get(0).cell());
        Ballot light = Ballot.draw(1, false, new SplittableRandom(1));
        pool.ask(node, Consensus.PREPARE, new Prepare(state.cell(), state.slot(), light, Action.ANY_EPOCH, null, null));
        pool.kill(node);
        pool.start(node);
        pool.clock.runFor(SECOND);
        assertThat(standingOfSeat(node)).isEqualTo(Standing.INTACT);
        pool.clock.runFor(610 * SECOND);
        assertThat(standingOfSeat(node)).isEqualTo(Standing.CURRENT);
    }

    @Test
    void aRestartThatKeepsItsMarkCostsNoSwapAndNoShortcut() {
        pool = new Pool(12, 7, 7, 1, 5);
        int node = pool.id(2);
        write(0);
        pool.await(done -> pool.at(node).node().diskCheck().stop(() -> done.accept(true)));
        pool.kill(node);
        pool.start(node);
        pool.clock.runFor(100 * MS);
        assertThat(standingOfSeat(node)).isEqualTo(Standing.CURRENT);
        pool.clock.runFor(200 * SECOND);
        assertThat(pool.census().swapped()).isZero();
    }
}
