package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.inspect.StatusReport.Condition;
import dev.tidepool.inspect.StatusReport.NodeStatus;
import dev.tidepool.inspect.StatusReport.RepairState;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimDisk;
import dev.tidepool.testing.Slow;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import dev.tidepool.witness.DiskCheck.Finding;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What status tells an operator to do, and what it must not. */
class AdviceTest {
    private Pool pool = new Pool(1, 7, 7, 1, 5);

    @Test
    void noVouchIsAdvisedWhileWitnessesMayBeStarting() {
        pool = new Pool(2, 40, 10, 1, 5);
        List<Integer> first = pool.members(0).subList(0, 4);
        ids(0, 40).forEach(pool::losePower);
        first.forEach(pool::start);
        pool.clock.runFor(5 * SECOND);

        StatusReport early = InspectTest.status(pool, first.get(0));
        assertThat(early.stuck().needVouch()).isPositive();
        assertThat(early.stuck().command()).isNull();
        assertThat(early.advice())
                .noneMatch(
                        advice -> advice.command() != null && advice.command().contains("vouch"));
        assertThat(early.nodes()).extracting(NodeStatus::disk).contains(Finding.ASKING);

        ids(0, 40).stream().filter(node -> !first.contains(node)).forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        assertThat(status().headline()).isEqualTo("All is well");
    }

    @ParameterizedTest
    @CsvSource({"6, rack:r", "40, zone:z0"})
    @Slow
    void manyDisksAreVouchedForByRackOrZone(int racks, String scope) {
        pool = new Pool(4, 40, racks, 1, 400);
        ids(0, 40).forEach(pool::losePower);
        ids(0, 28).forEach(pool::start);
        pool.clock.runFor(70 * SECOND);
        assertThat(status().stuck().command()).startsWith("tidepool vouch " + scope);
    }

    @Test
    void aClusterRestoredFromFilesIsToldToRecoverAndNotToVouch() {
        ids(0, 7).forEach(pool::losePower);
        ids(0, 7).forEach(node -> pool.start(node, true));
        pool.clock.runFor(5 * SECOND);

        StatusReport status = status();
        assertThat(status.nodes()).extracting(NodeStatus::disk).containsOnly(Finding.COPY);
        assertThat(status.stuck().command()).isNull();
        assertThat(status.advice()).extracting(Advice::command).containsOnly(Words.RECOVER_COMMAND, null);
        assertThat(InspectTest.explain(pool, pool.id(0), "v0").command()).isEqualTo(Words.RECOVER_COMMAND);
    }

    @Test
    void aClusterOfCopiesIsToldWhatToDoIfOnlyOwnersChanged() {
        ids(0, 7).forEach(pool::losePower);
        ids(0, 7).forEach(node -> pool.start(node, true));
        pool.clock.runFor(5 * SECOND);
        assertThat(status().advice().toString())
                .contains("a chown or chmod changed their files", "`tidepool vouch n0 n1 n2 n3 n4 n5 n6 --moved`");
    }

    @Test
    void anOldDiskIsStillToldOfOnceItsSeatsAreReplaced() {
        int node = pool.id(3);
        Map<String, byte[]> image = pool.storage(node).disk().snapshot();
        pool.clock.runFor(5 * SECOND);
        pool.losePower(node);
        pool.storage(node).disk().restore(image);
        pool.start(node);
        pool.clock.runFor(30 * SECOND);

        assertThat(status().healthy()).isTrue();
        assertThat(titles()).containsExactly("Started on an old disk: n3.");
    }

    @Test
    void aRefusedTwinIsShown() {
        pool.startTwin(3, null);
        pool.clock.runFor(5 * SECOND);
        assertThat(titles()).anyMatch(title -> title.contains("refused a running node's name: n3 from "));
    }

    @Test
    void suspectNodesAreNamedButNeedNoVouchWhileTheirCellsCommit() {
        pool.change(new RosterChange().stopRepair(true));
        pool.losePowerOutOfTouch(ids(5, 7));
        pool.network.cutMethod(SyncRequest.METHOD.code());
        ids(5, 7).forEach(pool::start);
        pool.clock.runFor(5 * SECOND);

        assertThat(status().stuck().command()).isNull();
        assertThat(titles()).contains("Too few witnesses speak for the disk: n5, n6.");
    }

    @ParameterizedTest
    @CsvSource({"true, No member is left to start", "false, Start any silent node first"})
    @Medium
    void aCellThatNeedsAllSevenSaysSoAndAsksOnlyForNodesThatCouldHelp(boolean wiped, String advice) {
        pool.clock.runFor(5 * SECOND);
        pool.losePowerOutOfTouch(ids(1, 3));
        pool.losePower(pool.id(3));
        pool.kill(pool.id(6));
        ids(1, 4).forEach(pool::start);
        if (wiped) {
            pool.startEmpty(pool.id(6));
        }
        pool.clock.runFor(70 * SECOND);

        Explanation told = InspectTest.explain(pool, pool.id(0), "v0");
        assertThat(told.why()).contains("6 of 7 members can vote, and 7 are needed", advice);
        assertThat(told.command()).isEqualTo("tidepool vouch n1 n2 n3");
        assertThat(status().advice().toString()).contains(advice);
    }

    /** Four members that are unwitnessed cannot commit, and five can. */
    @ParameterizedTest
    @CsvSource({"4, true", "5, false"})
    void theCensusBehindTheAlertsAgreesWithStatus(int running, boolean stuck) {
        pool.change(new RosterChange().stopRepair(true));
        pool.losePowerOutOfTouch(ids(0, 7));
        pool.network.cutMethod(SyncRequest.METHOD.code());
        ids(0, running).forEach(pool::start);
        pool.clock.runFor(20 * SECOND);

        assertThat(pool.run(0, Transaction.READ) instanceof Outcome.Answered).isNotEqualTo(stuck);
        if (!stuck) {
            assertThat(titles()).anyMatch(title -> title.startsWith("Rebooted, and not yet rejoined"));
        }
        assertThat(pool.census().cellsWithAtMost(3))
                .isEqualTo(status().cells().withoutQuorum())
                .isEqualTo(stuck ? pool.cells() : 0);
        assertThat(pool.running.values().stream()
                        .mapToLong(each -> each.node().repair().cellsAwaitingVouch())
                        .sum())
                .isEqualTo(status().stuck().needVouch())
                .isEqualTo(stuck ? pool.cells() : 0);
        assertThat(pool.census().cellsWith(4))
                .isEqualTo(status().cells().canLose().get(0));
    }

    @Test
    void withRepairStoppedNotAllIsWell() {
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(SECOND);

        assertThat(status().headline()).isNotEqualTo("All is well");
        assertThat(status().advice()).extracting(Advice::command).containsExactly("tidepool repair start");
    }

    @Test
    void aStoppedRepairIsNeverSaidToBeAtWork() {
        pool = new Pool(3, 16, 4, 1, 20);
        pool.change(new RosterChange().stopRepair(true));
        pool.idsIn(1).forEach(pool::kill);
        pool.kill(pool.idsIn(2).get(0));
        pool.clock.runFor(60 * SECOND);

        assertThat(status().repair().queued()).isZero();
        assertThat(titles()).anyMatch(title -> title.startsWith("There are silent nodes in"));
        assertThat(status().advice())
                .anyMatch(advice -> advice.text().contains("once it is started"))
                .noneMatch(advice -> (advice.title() + advice.text()).matches(".*Repair (waits|is replacing).*"));
    }

    @Test
    void aDeadRackHasATimeForItsHoldAndThenARepairThatCannotFinish() {
        pool = new Pool(3, 9, 3, 1, 5);
        pool.change(new RosterChange().holdRepair(600));
        pool.idsIn(1).forEach(pool::kill);
        pool.clock.runFor(100 * SECOND);
        assertThat(status().repair().holdEndsInS()).isBetween(490L, 510L);
        assertThat(titles()).anyMatch(title -> title.startsWith("Repair waits up to 8 min"));

        pool.clock.runFor(520 * SECOND);
        assertThat(status().repair().state()).isEqualTo(RepairState.NEEDS_MORE_NODES);
        assertThat(titles()).contains("Repair cannot finish: a cell needs 7 nodes, and only 6 can take seats.");
    }

    @Test
    void failingDisksAreGivenUpOnlyAfterAForecast() {
        pool = new Pool(1, 9, 3, 1, 20);
        ids(4, 9).forEach(node -> pool.storage(node).disk().setFault(SimDisk.Fault.SYNCS_FAIL));
        pool.clock.runFor(10 * SECOND);

        assertThat(status().advice())
                .filteredOn(advice -> advice.title().startsWith("The disk is failing"))
                .singleElement()
                .satisfies(advice -> assertThat(advice.text()).contains("one at a time"))
                .extracting(Advice::command)
                .isEqualTo("tidepool what-if --keep-slack node:n4");
        assertThat(InspectTest.whatIf(pool, "node:n4").safe()).isFalse();
    }

    @Test
    void aForecastCountsTheCellsThatItLeavesWithoutSlack() {
        ids(5, 7).forEach(pool::kill);
        Forecast forecast = InspectTest.whatIf(pool, "node:n4");
        assertThat(forecast.safe()).isTrue();
        assertThat(forecast.cellsWithoutSlack()).isEqualTo(pool.cells());
    }

    @Test
    void anEmptyCountIsNotHealth() {
        ids(0, 7).forEach(node -> pool.storage(node).disk().setFault(SimDisk.Fault.SYNCS_FAIL));
        pool.clock.runFor(20 * SECOND);

        assertThat(status().headline()).isEqualTo("Not all cells could be counted");
        assertThat(status().cannotSee()).anyMatch(spot -> spot.contains("count no cells"));
    }

    @Test
    void cellsWhoseDisksAllFailAreCountedForTheAlerts() {
        ids(0, 7).forEach(node -> pool.storage(node).disk().setFault(SimDisk.Fault.SYNCS_FAIL));
        pool.clock.runFor(20 * SECOND);

        assertThat(pool.census().cellsWithAtMost(7))
                .as("no cell counts as committing")
                .isEqualTo(pool.census().cellsWithAtMost(3));
        assertThat(pool.census().cellsWithAtMost(3))
                .as("cells without a quorum")
                .isEqualTo(pool.cells());
    }

    @ParameterizedTest
    @CsvSource({"3, false", "4, true", "6, true"})
    void andSoAreLostCellsThatStillHaveSeats(int wiped, boolean lost) {
        ids(0, wiped).forEach(pool::startEmpty);
        pool.clock.runFor(20 * SECOND);

        assertThat(pool.running.values().stream()
                        .mapToLong(each -> each.node().repair().cellsLost())
                        .sum())
                .isEqualTo(status().stuck().needRecovery())
                .isEqualTo(lost ? pool.cells() : 0);
    }

    @ParameterizedTest
    @CsvSource({
        "Db1, 127.0.0.1, false, false",
        "db1.example.net, 127.0.1.1, false, false",
        "db2, 127.0.0.1, false, true",
        "db2, 127.0.1.1, true, true"
    })
    void aMachineStopsUnderAllItsNames(String otherName, String host, boolean behindNat, boolean safe) {
        for (int i = 0; i < 4; i++) {
            NodeInfo old = pool.infos.get(i);
            pool.kill(old.id());
            pool.infos.set(
                    i, new NodeInfo(old.name(), old.site(), i < 2 ? "db1" : otherName, host + ":" + (7_000 + i)));
            pool.start(old.id());
            pool.at(old.id()).node().inspection().report(Fact.OWNS_ADDRESS, () -> behindNat ? null : 1);
            pool.clock.runFor(20 * SECOND);
        }

        Forecast forecast = InspectTest.whatIf(pool, "machine:db1");
        assertThat(forecast.safe()).isEqualTo(safe);
        assertThat(forecast.stoppedNodes()).hasSize(safe ? 2 : 4);
        assertThat(titles().stream().noneMatch(title -> title.contains("are one machine")))
                .isEqualTo(safe);
    }

    @Test
    void aDeadNodeIsNotAmongTheSevenThatADrainMustLeave() {
        pool = new Pool(1, 8, 8, 1, 5);
        pool.kill(pool.id(7));
        pool.change(new RosterChange().setRole("n6", NodeRole.DRAINING));

        assertThat(titles()).anyMatch(title -> title.startsWith("Fewer than 7 nodes are active"));
    }

    @Test
    void aClusterIsNotHealthyUntilEveryNodeHasOpenedItsPort() {
        InspectService third = pool.at(pool.id(3)).node().inspection();
        third.report(Fact.OPENING_API, () -> 1);

        StatusReport status = status();
        assertThat(status.healthy()).isFalse();
        assertThat(status.nodes()).extracting(NodeStatus::condition).containsOnlyOnce(Condition.STARTING);
        assertThat(status.repair().usableNodes()).isEqualTo(7);
        assertThat(titles()).containsExactly("Not yet serving HTTP and gRPC: n3.");

        third.report(Fact.OPENING_API, () -> null);
        assertThat(status().headline()).isEqualTo("All is well");
    }

    private StatusReport status() {
        pool.clock.runFor(3 * SECOND); // A node keeps its last survey for a moment.
        return InspectTest.status(pool, pool.id(0));
    }

    private List<String> titles() {
        return status().advice().stream().map(Advice::title).toList();
    }

    private List<Integer> ids(int from, int to) {
        return IntStream.range(from, to).mapToObj(pool::id).toList();
    }
}
