package dev.tidepool.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.driver.Crowd.Ended;
import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Ask;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Lead;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.MemoryStore;
import dev.tidepool.testing.Slow;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Floods in virtual time. Each lasts four seconds, on cells that the promotes and the bystanders do not use. */
@Slow
class OverloadTest {
    private static final int FLOOD_SECONDS = 4;
    private static final int FLOOD_MS = 1_000 * FLOOD_SECONDS;
    private static final int FLOODED_CELLS = 3_000;

    private int values;
    private int promoted;

    @ParameterizedTest
    @CsvSource({
        "20, 4, false",
        "300, 2, false",
        "300, 10, false",
        "300, 2, true",
        "300, 10, true",
        "3000, 2, false",
        "3000, 10, false"
    })
    void aFloodIsRefusedWithHintsWhileTheNodesStayUseful(int clients, int times, boolean writes) {
        var crowd = new Crowd(1, clients);
        int capacity = writes ? Crowd.WRITES_PER_SECOND : Crowd.CAPACITY_PER_SECOND;
        List<Ended> flood = crowd.stream(
                0,
                FLOOD_MS,
                FLOOD_SECONDS * times * capacity,
                crowd::anyClient,
                () -> crowd.random.nextInt(FLOODED_CELLS),
                () -> writes ? put() : Transaction.READ);
        List<Ended> promotes = promotes(crowd, FLOOD_MS, 200, FLOODED_CELLS);
        List<Ended> after = reads(crowd, FLOOD_MS + 2_000, FLOOD_MS + 3_000, crowd::anyClient);
        crowd.run();

        assertThat(Crowd.goodput(flood, FLOOD_SECONDS)).isGreaterThan(capacity * 8L / 10);
        assertThat(flood)
                .hasSize(FLOOD_SECONDS * times * capacity)
                .allMatch(each -> each.answered() || isRefusedWithHint(each));
        assertThat(Crowd.percentileMs(promotes, 50))
                .as("three turns of loaded loops")
                .isLessThan(40);
        assertThat(Crowd.percentileMs(promotes, 100)).isLessThan(1_000);
        assertThat(Crowd.percentileMs(after, 100)).isLessThan(10);
        expectAsQuickAsProposers(Crowd.percentileMs(promotes, 50), 30);
    }

    @Test
    void callersStayWithTheAnchorsWhenThousandsWrite() {
        var crowd = new Crowd(1, 3_000);
        int count = FLOOD_SECONDS * 3 * Crowd.WRITES_PER_SECOND;
        List<Ended> flood = crowd.stream(
                0, FLOOD_MS, count, crowd::anyClient, () -> crowd.random.nextInt(FLOODED_CELLS), this::put);
        List<Ended> promotes = promotes(crowd, FLOOD_MS, 200, FLOODED_CELLS);
        crowd.run();

        assertThat(Crowd.goodput(flood, FLOOD_SECONDS)).isGreaterThan(Crowd.WRITES_PER_SECOND * 5L / 4);
        assertThat(flood).hasSize(count).allMatch(each -> each.answered() || isRefusedWithHint(each));
        assertThat(Crowd.percentileMs(promotes, 100)).isLessThan(500);
        expectAsQuickAsProposers(Crowd.percentileMs(promotes, 50), 30);
    }

    @Test
    void readsAreQuickAgainSoonAfterThousandsOfClientsHaveFlooded() {
        assertThat(Crowd.percentileMs(readsAfterThousandsHaveWritten(2), 100)).isLessThan(10);
    }

    @Test
    void andAfterAFloodThatIsTwiceAsLarge() {
        assertThat(Crowd.percentileMs(readsAfterThousandsHaveWritten(4), 100)).isLessThan(1_000);
    }

    /** Each client is only a few rounds behind, as when every storage server asks once or twice a second. */
    @ParameterizedTest
    @CsvSource({"3000, 400, 4, true", "3000, 200, 12, true", "10000, 250, 8, false"})
    void whatACrowdAsksBeyondTheCapacityIsRefusedEarly(int clients, int percent, int seconds, boolean writes) {
        var crowd = new Crowd(1, clients);
        int count = seconds * (writes ? Crowd.WRITES_PER_SECOND : Crowd.CAPACITY_PER_SECOND) * percent / 100;
        List<Ended> flood = crowd.stream(
                0, 1_000 * seconds, count, crowd::anyClient, crowd::anyCell, () -> writes ? put() : Transaction.READ);
        crowd.run();

        assertThat(flood).hasSize(count);
        assertThat(ranOut(flood, Crowd.TIMEOUT_NS)).as("ran out of time").isLessThan(count / 2_000);
        long[] refusedAfterNs = flood.stream()
                .filter(OverloadTest::isRefusedWithHint)
                .mapToLong(each -> each.endNs() - each.startNs())
                .sorted()
                .toArray();
        assertThat(refusedAfterNs[refusedAfterNs.length / 2]).isLessThan(Crowd.TIMEOUT_NS / 4);
    }

    /** The nodes' queues stay short, and so do the clients' lines, but not short enough for these callers. */
    @Test
    void workThatNewerWorkKeepsPassingIsRefusedBeforeItsTimeRunsOut() {
        var crowd = new Crowd(1, 3_000);
        crowd.timeoutNs = 2 * Scheduler.SECOND;
        int count = 8 * 3 * Crowd.CAPACITY_PER_SECOND;
        List<Ended> flood = crowd.stream(0, 8_000, count, crowd::anyClient, crowd::anyCell, () -> Transaction.READ);
        crowd.run();

        List<Ended> later = flood.stream()
                .filter(each -> each.startNs() > 4 * Scheduler.SECOND)
                .toList();
        assertThat(ranOut(later, crowd.timeoutNs)).as("ran out of time").isLessThan(later.size() / 20);
    }

    /** One request from each caller is over a second's work, and with their pings more than the sockets hold. */
    @Test
    void norDoesACrowdThatOverflowsTheSocketsRunOutOfTime() {
        var crowd = new Crowd(1, 20_000);
        int count = FLOOD_SECONDS * 3 * Crowd.CAPACITY_PER_SECOND;
        List<Ended> flood = floodOfReads(crowd, count);
        crowd.run();

        assertThat(flood).hasSize(count);
        assertThat(ranOut(flood, Crowd.TIMEOUT_NS)).as("ran out of time").isLessThan(count / 2_000);
    }

    @Test
    void promotesBeyondTheCapacityEndAsOverloaded() {
        var crowd = new Crowd(1, 300);
        int count = FLOOD_SECONDS * 3 * Crowd.CAPACITY_PER_SECOND;
        crowd.timeoutNs = 2 * Scheduler.SECOND;
        List<Ended> storm =
                crowd.stream(0, FLOOD_MS, count, crowd::anyClient, crowd::anyCell, () -> new Action.Promote("west", 1));
        crowd.run();

        assertThat(storm).hasSize(count);
        long unanswered = storm.stream()
                .filter(each -> !each.answered() && each.outcome().reason() != Outcome.Reason.OVERLOADED)
                .count();
        assertThat(unanswered).as("neither answered nor overloaded").isZero();
        assertThat(Crowd.goodput(storm, FLOOD_SECONDS)).isGreaterThan(Crowd.CAPACITY_PER_SECOND * 8L / 10);
    }

    /** Callers that proposed for themselves kept to these limits. */
    private static void expectAsQuickAsProposers(long waitMs, long limitMs) {
        KnownBug.expect(
                "leaders-add-a-queue",
                "the wait",
                () -> assertThat(waitMs).as("the wait").isLessThan(limitMs));
    }

    private static long ranOut(List<Ended> ended, long timeoutNs) {
        return ended.stream()
                .filter(each -> !each.answered() && each.endNs() - each.startNs() >= timeoutNs)
                .count();
    }

    @Test
    void theSilenceOfLongQueuesDoesNotLetHeldRoundsGo() {
        assertThat(Crowd.percentileMs(readsAfterThousandsHaveWritten(10), 50)).isLessThan(1_000);
    }

    private List<Ended> readsAfterThousandsHaveWritten(int times) {
        var crowd = new Crowd(1, 3_000);
        int count = FLOOD_SECONDS * times * Crowd.WRITES_PER_SECOND;
        crowd.stream(0, FLOOD_MS, count, crowd::anyClient, () -> crowd.random.nextInt(FLOODED_CELLS), this::put);
        List<Ended> after = reads(crowd, FLOOD_MS + 2_000, FLOOD_MS + 3_000, crowd::anyClient);
        crowd.run();
        return after;
    }

    /** The backlog is a second's work at most. */
    @ParameterizedTest
    @CsvSource({"300, 170, 10, 1000", "3000, 170, 10, 5000", "3000, 200, 4, 5000"})
    void aLittleMoreThanTheNodesCanServeIsServedWhole(int clients, int percent, int seconds, int mostMs) {
        var crowd = new Crowd(1, clients);
        int count = seconds * Crowd.CAPACITY_PER_SECOND * percent / 100;
        List<Ended> reads =
                crowd.stream(0, 1_000 * seconds, count, crowd::anyClient, crowd::anyCell, () -> Transaction.READ);
        crowd.run();

        assertThat(reads).hasSize(count);
        assertThat(reads).allMatch(each -> each.waitNs() < mostMs * Scheduler.MS || isRefusedWithHint(each));
        long refused = reads.stream().filter(each -> !each.answered()).count();
        assertThat(refused).as("refused").isZero();
    }

    /** A zone returns, and each of its servers checks its volumes. The nodes need seven seconds for that. */
    @Test
    void aCrowdThatChecksItsVolumesIsNoFlood() {
        var crowd = new Crowd(20, 3_840);
        int count = 12 * Crowd.CAPACITY_PER_SECOND;
        List<Ended> checks = crowd.stream(0, 2_000, count, crowd::anyClient, crowd::anyCell, () -> Transaction.READ);
        crowd.run();

        assertThat(checks).hasSize(count);
        assertThat(checks).allMatch(each -> each.answered() || isRefusedWithHint(each));
        long refused = checks.stream().filter(each -> !each.answered()).count();
        assertThat(refused).as("refused").isZero();
    }

    /** The last checks then come in the second in which the clients judge their lines. */
    @Test
    void norIsOneThatIsALittleLate() {
        var crowd = new Crowd(20, 3_840);
        int count = 12 * Crowd.CAPACITY_PER_SECOND;
        List<Ended> checks = crowd.stream(0, 2_300, count, crowd::anyClient, crowd::anyCell, () -> Transaction.READ);
        crowd.run();

        assertThat(checks.stream().filter(each -> !each.answered()).count()).isZero();
    }

    @Test
    void aQueueThatStandsDoesNotShedTheSameCallsForEver() {
        var crowd = new Crowd(21, 300);
        // These callers do not slow down, so the nodes shed requests for longer than a timeout.
        List<Rpc> heedless = IntStream.range(50, 70).mapToObj(crowd::rpc).toList();
        for (int i = 0; i < Crowd.OF_ONE_NODE * 25; i++) {
            Rpc other = heedless.get(i % heedless.size());
            var read = readOf(crowd.anyCell(), i);
            crowd.clock.after(
                    crowd.random.nextLong(20 * Scheduler.SECOND),
                    () -> other.open(Lead.QUESTION, Priority.CLIENT, (node, report) -> {})
                            .send(Crowd.NODES, read));
        }
        List<Ended> reads = reads(crowd, 7_000, 9_000, IntStream.range(0, 300).iterator()::nextInt);
        crowd.run();

        assertThat(reads).hasSize(300);
        assertThat(reads.stream().filter(each -> !each.answered()).count()).isZero();
    }

    @Test
    void retriesAreAllAnsweredAndDoNotProlongAFlood() {
        var crowd = new Crowd(9, 300);
        crowd.retryAsHinted();
        int count = FLOOD_SECONDS * 4 * Crowd.CAPACITY_PER_SECOND;
        List<Ended> flood = floodOfReads(crowd, count);
        List<Ended> after = reads(crowd, FLOOD_MS + 2_000, FLOOD_MS + 3_000, crowd::anyClient);
        crowd.run();

        assertThat(flood).hasSize(count).allMatch(Ended::answered);
        assertThat(Crowd.percentileMs(after, 99)).isLessThan(50);
    }

    @Test
    void operationsThatWereRefusedTogetherMayRetryApart() {
        var crowd = new Crowd(16, 300);
        crowd.retryWithin(Scheduler.SECOND);
        int count = FLOOD_SECONDS * 4 * Crowd.CAPACITY_PER_SECOND;
        crowd.stream(0, FLOOD_MS, count, crowd::anyClient, () -> crowd.random.nextInt(40), () -> Transaction.READ);
        List<Ended> after = reads(crowd, FLOOD_MS + 2_000, FLOOD_MS + 3_000, crowd::anyClient);
        crowd.run();

        assertThat(Crowd.percentileMs(after, 99)).isLessThan(50);
    }

    @Test
    void workThatRunsOutOfTimeInAQueueIsToldWhenToRetry() {
        var crowd = new Crowd(15, 300);
        crowd.timeoutNs = 300 * Scheduler.MS;
        int count = FLOOD_SECONDS * 2 * Crowd.CAPACITY_PER_SECOND;
        List<Ended> flood = crowd.stream(0, FLOOD_MS, count, crowd::anyClient, crowd::anyCell, () -> Transaction.READ);
        crowd.run();

        assertThat(flood).hasSize(count).allMatch(each -> each.answered() || isRefusedWithHint(each));
        assertThat(flood).anyMatch(OverloadTest::isRefusedWithHint);
    }

    @Test
    void callersWithLittleTimeAreNotServedJustAsItRunsOut() {
        var crowd = new Crowd(18, 300);
        crowd.timeoutNs = 300 * Scheduler.MS;
        List<Ended> flood = floodOfReads(crowd, FLOOD_SECONDS * 4 * Crowd.CAPACITY_PER_SECOND);
        crowd.run();

        assertThat(Crowd.goodput(flood, FLOOD_SECONDS)).isGreaterThan(Crowd.CAPACITY_PER_SECOND);
    }

    @Test
    void aCutIsWaitedOutAndNotTakenForAFlood() {
        var crowd = new Crowd(10, 1);
        crowd.loops.forEach(loop -> loop.deaf = true);
        crowd.clock.after(6 * Scheduler.SECOND, () -> crowd.loops.subList(0, 4).forEach(loop -> loop.deaf = false));
        List<Ended> reads = reads(crowd, 0, 5_000, crowd::anyClient);
        crowd.run();

        assertThat(reads).hasSize(300).allMatch(each -> each.answered() && each.endNs() < 9 * Scheduler.SECOND);
    }

    @ParameterizedTest
    @MethodSource("thirtySeeds")
    void aCutAfterABurstIsNotCalledOverload(long seed) {
        assertThat(readsAcrossABurstAndACut(seed))
                .filteredOn(each -> each.startNs() > 2 * Scheduler.SECOND)
                .isNotEmpty()
                .allMatch(each -> each.outcome().reason() == Outcome.Reason.NO_MAJORITY);
    }

    static LongStream thirtySeeds() {
        return LongStream.rangeClosed(1, 30);
    }

    private static List<Ended> readsAcrossABurstAndACut(long seed) {
        var crowd = new Crowd(seed, 1);
        crowd.timeoutNs = Scheduler.SECOND;
        Rpc other = crowd.rpc(50);
        for (int i = 0; i < Crowd.OF_ONE_NODE * 3 / 2; i++) {
            var query = new Prepare(0, 0, Ballot.NONE, 0, null, null);
            crowd.clock.after(
                    crowd.random.nextLong(Scheduler.SECOND),
                    () -> other.open(Consensus.PREPARE, Priority.FAILOVER, (node, status) -> {})
                            .send(Crowd.NODES, query));
        }
        crowd.clock.after(Scheduler.SECOND, () -> crowd.loops.subList(0, 4).forEach(loop -> loop.deaf = true));
        List<Ended> reads = crowd.stream(0, 30_000, 1_500, crowd::anyClient, crowd::anyCell, () -> Transaction.READ);
        crowd.run();
        return reads;
    }

    @Test
    void cellsThatAreCutOffDoNotHoldUpABurstToOthers() {
        var crowd = new Crowd(12, 40);
        readCutOffCells(crowd);
        int count = Crowd.CAPACITY_PER_SECOND;
        List<Ended> burst = crowd.stream(1_000, 1_300, count, crowd::anyClient, crowd::anyCell, () -> Transaction.READ);
        crowd.run();

        assertThat(burst).hasSize(count);
        assertThat(Crowd.percentileMs(burst, 100)).isLessThan(2_000);
    }

    @Test
    void aFloodDuringACutLeavesNobodyBraked() {
        var crowd = new Crowd(13, 40);
        readCutOffCells(crowd);
        int count = FLOOD_SECONDS * 2 * Crowd.CAPACITY_PER_SECOND;
        List<Ended> flood = floodOfReads(crowd, count);
        List<Ended> after = reads(crowd, FLOOD_MS + 2_000, FLOOD_MS + 3_000, crowd::anyClient);
        crowd.run();

        assertThat(Crowd.goodput(flood, FLOOD_SECONDS)).isGreaterThan(Crowd.CAPACITY_PER_SECOND * 8L / 10);
        assertThat(flood).hasSize(count).allMatch(each -> each.endNs() < (FLOOD_SECONDS + 2) * Scheduler.SECOND);
        assertThat(Crowd.percentileMs(after, 100)).isLessThan(10);
    }

    @Test
    void aPromoteDoesNotWaitForTheHeldReadsOfItsVolume() {
        var crowd = new Crowd(14, 1);
        crowd.loops.forEach(loop -> loop.deaf = true);
        crowd.clock.after(3 * Scheduler.SECOND, () -> crowd.loops.forEach(loop -> loop.deaf = false));
        crowd.stream(0, 2_900, 2_000, crowd::anyClient, () -> crowd.random.nextInt(50), () -> Transaction.READ);
        List<Ended> promotes =
                crowd.stream(3_001, 3_010, 50, crowd::anyClient, () -> promoted++, () -> new Action.Promote("west", 1));
        crowd.run();

        assertThat(promotes).hasSize(50);
        assertThat(Crowd.percentileMs(promotes, 100)).isLessThan(50);
    }

    @Test
    void readersOfAVolumeDoNotSlowItsPromoteOrItsRace() {
        var crowd = new Crowd(11, 1_000);
        int hot = 20;
        int count = FLOOD_SECONDS * 4 * Crowd.CAPACITY_PER_SECOND;
        crowd.stream(0, FLOOD_MS, count, crowd::anyClient, () -> crowd.random.nextInt(hot), () -> Transaction.READ);
        var races = new ArrayList<List<List<Ended>>>();
        for (int cell = 0; cell < hot; cell++) {
            int raced = cell;
            int atMs = 1_000 + 100 * cell;
            races.add(Stream.of("east", "west")
                    .map(copy -> crowd.stream(
                            atMs, atMs, 1, crowd::anyClient, () -> raced, () -> new Action.Promote(copy, 1)))
                    .toList());
        }
        crowd.run();

        for (List<List<Ended>> race : races) {
            List<Ended> both = race.stream().flatMap(List::stream).toList();
            assertThat(Crowd.percentileMs(both, 100)).isLessThan(150);
            assertThat(both)
                    .map(each -> ((Outcome.Answered) each.outcome()).result().verdict())
                    .containsExactlyInAnyOrder(Verdict.OK, Verdict.REFUSED);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void aBurstThatTakesSecondsIsServedWhole(int secondsOfWork) {
        assertThat(burstOf(secondsOfWork, 8)).allMatch(Ended::answered);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12})
    void andOneOfEightSecondsOnAnySeed(long seed) {
        assertThat(burstOf(8, seed)).allMatch(Ended::answered);
    }

    private static List<Ended> burstOf(int secondsOfWork, long seed) {
        var crowd = new Crowd(seed, 40);
        int count = secondsOfWork * Crowd.CAPACITY_PER_SECOND;
        List<Ended> burst = crowd.stream(0, 300, count, crowd::anyClient, crowd::anyCell, () -> Transaction.READ);
        crowd.run();
        assertThat(burst).hasSize(count);
        return burst;
    }

    @Test
    void oneClientCannotTakeTheOthersShare() {
        var crowd = new Crowd(2, 100);
        crowd.stream(
                0,
                FLOOD_MS,
                FLOOD_SECONDS * 4 * Crowd.CAPACITY_PER_SECOND,
                () -> 0,
                () -> crowd.random.nextInt(FLOODED_CELLS),
                () -> Transaction.READ);
        List<Ended> others = reads(crowd, 0, FLOOD_MS, () -> 1 + crowd.random.nextInt(99));
        crowd.run();

        assertThat(Crowd.percentileMs(others, 50)).isLessThan(30);
        assertThat(Crowd.percentileMs(others, 100)).isLessThan(1_000);
    }

    @Test
    void aCallerThatIgnoresHintsIsRefusedAndTheOthersAreNot() {
        var crowd = new Crowd(3, 100);
        Rpc deaf = crowd.rpc(50);
        for (int i = 0; i < FLOOD_SECONDS * 3 * Crowd.OF_ONE_NODE / 2; i++) {
            var query = readOf(crowd.anyCell(), i);
            crowd.clock.after(
                    crowd.random.nextLong(FLOOD_MS * Scheduler.MS),
                    () -> deaf.open(Lead.QUESTION, Priority.CLIENT, (node, report) -> {})
                            .send(Crowd.NODES, query));
        }
        List<Ended> others = reads(crowd, 0, FLOOD_MS, crowd::anyClient);
        crowd.run();

        assertThat(Crowd.percentileMs(others, 99)).isLessThan(200);
        assertThat(others).allMatch(each -> each.outcome().effort().hints() == 0);
    }

    /** As after a power cut, when starting and rejoining fill the nodes' cores. */
    @ParameterizedTest
    @ValueSource(ints = {50, 200, 500})
    void aLightLoadIsNotHeldBackByQueuesOfOtherWork(int delayMs) {
        var crowd = new Crowd(22, 1);
        starve(crowd, delayMs);
        List<Ended> writes = crowd.stream(0, 20_000, 400, crowd::anyClient, crowd::anyCell, this::put);
        crowd.run();

        assertThat(writes).hasSize(400).allMatch(Ended::answered);
        assertThat(Crowd.percentileMs(writes, 90))
                .as("a question and a try, of three such waits each")
                .isLessThan(7L * delayMs);
        expectAsQuickAsProposers(Crowd.percentileMs(writes, 90), 5L * delayMs);
    }

    @Test
    void aLightLoadThatGivesWayToMendingIsNotSentAwayForLong() {
        assertThat(lightWritesWhileNodesMend())
                .filteredOn(OverloadTest::isRefusedWithHint)
                .map(each -> ((Outcome.NotApplied) each.outcome()).retryAfterNs())
                .isNotEmpty()
                .allMatch(hintNs -> hintNs < Scheduler.SECOND);
    }

    private List<Ended> lightWritesWhileNodesMend() {
        var crowd = new Crowd(22, 1);
        starve(crowd, 200);
        crowd.dispatchers.forEach(dispatcher -> dispatcher.blameCallersWhile(() -> true, () -> true));
        List<Ended> writes = crowd.stream(0, 20_000, 400, crowd::anyClient, crowd::anyCell, this::put);
        crowd.run();
        return writes;
    }

    /** Mending goes first, since on starved cores cells can be lost otherwise. */
    @Test
    void norWhileThoseNodesMendCells() {
        List<Ended> writes = lightWritesWhileNodesMend();
        assertThat(writes)
                .hasSize(400)
                .allMatch(each -> each.answered() || each.outcome().reason() == Outcome.Reason.OVERLOADED);
        long refused = writes.stream().filter(each -> !each.answered()).count();
        assertThat(refused).as("some writes still get through").isLessThan(390);
        KnownBug.expect(
                "light-client-throttles-itself",
                "refused writes",
                () -> assertThat(refused).as("refused writes").isZero());
    }

    @Test
    void butAFloodOnSuchNodesIs() {
        var crowd = new Crowd(23, 300);
        starve(crowd, 50);
        List<Ended> flood = floodOfReads(crowd, FLOOD_SECONDS * 4 * Crowd.CAPACITY_PER_SECOND);
        List<Ended> promotes = promotes(crowd, FLOOD_MS, 200, FLOODED_CELLS);
        crowd.run();

        assertThat(flood).allMatch(each -> each.answered() || isRefusedWithHint(each));
        assertThat(Crowd.percentileMs(promotes, 50)).as("three waits of 50 ms").isLessThan(200);
        expectAsQuickAsProposers(Crowd.percentileMs(promotes, 50), 150);
    }

    private static void starve(Crowd crowd, int delayMs) {
        crowd.dispatchers.forEach(dispatcher -> dispatcher.reportWaitInSocket(() -> delayMs * Scheduler.MS));
        Crowd.NODES.forEach(node -> crowd.network.distance(node, delayMs * Scheduler.MS / 2));
    }

    @Test
    void aHotMinorityHoldsNobodyBack() {
        var crowd = new Crowd(4, 10);
        Rpc deaf = crowd.rpc(50);
        for (int i = 0; i < FLOOD_SECONDS * 2 * Crowd.OF_ONE_NODE; i++) {
            var query = readOf(i % Crowd.CELLS, i);
            crowd.clock.after(
                    crowd.random.nextLong(FLOOD_MS * Scheduler.MS),
                    () -> deaf.open(Lead.QUESTION, Priority.CLIENT, (node, report) -> {})
                            .send(List.of(1, 2, 3), query));
        }
        List<Ended> others = reads(crowd, 0, FLOOD_MS, crowd::anyClient);
        crowd.run();

        // A client finds each hot leader out by one slow read.
        assertThat(Crowd.percentileMs(others, 50)).isLessThan(5);
        assertThat(Crowd.percentileMs(others, 100)).isLessThan(250);
        expectAsQuickAsProposers(Crowd.percentileMs(others, 100), 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 10, 100})
    void allWritersOfOneVolumeAreAnswered(int writers) {
        var crowd = new Crowd(5, writers);
        List<Ended> writes = crowd.stream(0, FLOOD_MS, 4_000, crowd::anyClient, () -> 0, this::put);
        crowd.run();

        assertThat(writes).hasSize(4_000).allMatch(Ended::answered);
    }

    @ParameterizedTest
    @CsvSource({"10, 60", "100, 500"})
    void writersOfOneVolumeTakeTurns(int writers, int mostMs) {
        var crowd = new Crowd(5, writers);
        List<Ended> writes = crowd.stream(0, 2_000, 2_000, crowd::anyClient, () -> 0, this::put);
        crowd.run();

        assertThat(Crowd.percentileMs(writes, 99)).isLessThan(mostMs);
    }

    @Test
    void anAttachDoesNotWaitForOtherWriters() {
        var crowd = new Crowd(17, 101);
        Action write = Transaction.cas(Bytes.utf8("k"), Bytes.EMPTY, Bytes.EMPTY);
        crowd.stream(0, 2_000, 2_000, () -> 1 + crowd.random.nextInt(100), () -> 0, () -> write);
        var attaches = new ArrayList<List<Ended>>();
        for (int epoch = 1; epoch <= 10; epoch++) {
            var attach = new Action.Attach("east", epoch, "north" + epoch);
            attaches.add(crowd.stream(150 * epoch, 150 * epoch, 1, () -> 0, () -> 0, () -> attach));
        }
        crowd.run();

        assertThat(attaches).allMatch(attach -> Crowd.percentileMs(attach, 100) < 20);
    }

    @Test
    void hungDisksSlowNobodyAndHoldBoundedWork() {
        var sound = new Crowd(7, 20);
        List<Ended> calm = sound.stream(0, 3_000, 3_000, sound::anyClient, sound::anyCell, this::put);
        sound.run();
        var crowd = new Crowd(7, 20);
        List<MemoryStore> hung = crowd.disks.subList(0, 3);
        hung.forEach(MemoryStore::hangSyncs);
        List<Ended> writes = crowd.stream(0, 30_000, 30_000, crowd::anyClient, crowd::anyCell, this::put);
        crowd.run();

        assertThat(Crowd.percentileMs(writes, 99)).isLessThanOrEqualTo(Crowd.percentileMs(calm, 99) + 2);
        assertThat(writes).hasSize(30_000).allMatch(Ended::answered);
        assertThat(hung).allMatch(disk -> disk.hungSyncs() > 0 && disk.hungSyncs() <= 16_384);
    }

    /** By itself it would need five seconds for the promotes of the cells that it anchors. */
    @Test
    void aSlowAnchorDoesNotHoldItsCallersInAStorm() {
        var crowd = new Crowd(6, 1_000);
        crowd.loops.get(6).slowDown(40);

        List<Ended> promotes = promotes(crowd, 2_500, Crowd.CELLS, 0);
        crowd.run();

        assertThat(Crowd.percentileMs(promotes, 100)).isLessThan(1_000);
    }

    @Test
    void aThousandWritersOfOneVolumeAreServedEvenlyAndNoSlowerThanTen() {
        LongSummaryStatistics ten = writesOfEachInTwoSeconds(10);
        LongSummaryStatistics thousand = writesOfEachInTwoSeconds(1_000);

        assertThat(thousand.getSum()).isGreaterThanOrEqualTo(ten.getSum());
        assertThat(thousand.getMin()).isGreaterThanOrEqualTo(thousand.getMax() / 2);
    }

    private LongSummaryStatistics writesOfEachInTwoSeconds(int writers) {
        var crowd = new Crowd(5, writers);
        List<List<Ended>> writes = IntStream.range(0, writers)
                .mapToObj(writer -> crowd.oneAfterAnother(2_000, writer, 0, this::put))
                .toList();
        crowd.run();
        assertThat(writes).allMatch(ofOne -> ofOne.stream().allMatch(Ended::answered));
        return writes.stream().mapToLong(List::size).summaryStatistics();
    }

    @Test
    void aStormQueuesAndIsHardlySentTwice() {
        var crowd = new Crowd(6, 40);
        List<Ended> promotes = promotes(crowd, 200, Crowd.CELLS, 0);
        List<Ended> others = crowd.stream(0, 500, 40, crowd::anyClient, crowd::anyCell, () -> Transaction.READ);
        crowd.run();

        assertThat(promotes)
                .hasSize(Crowd.CELLS)
                .allMatch(each -> each.answered() && each.outcome().effort().hints() == 0);
        assertThat(others).allMatch(Ended::answered);
        // A promote is a query and a decision.
        assertThat(crowd.loops).allMatch(loop -> loop.dropped == 0 && loop.received < 2 * Crowd.CELLS * 12 / 10);
    }

    private static void readCutOffCells(Crowd crowd) {
        crowd.stream(
                0,
                8_000,
                8_000,
                crowd::anyClient,
                () -> Crowd.CELLS + crowd.random.nextInt(1_000),
                () -> Transaction.READ);
    }

    private List<Ended> promotes(Crowd crowd, int withinMs, int count, int firstCell) {
        return crowd.stream(
                0,
                withinMs,
                count,
                crowd::anyClient,
                () -> firstCell + promoted++,
                () -> new Action.Promote("west", 1));
    }

    private static List<Ended> floodOfReads(Crowd crowd, int count) {
        return crowd.stream(
                0,
                FLOOD_MS,
                count,
                crowd::anyClient,
                () -> crowd.random.nextInt(FLOODED_CELLS),
                () -> Transaction.READ);
    }

    private static List<Ended> reads(Crowd crowd, int fromMs, int toMs, IntSupplier client) {
        return crowd.stream(
                fromMs, toMs, 300, client, () -> Crowd.CELLS - 1 - crowd.random.nextInt(500), () -> Transaction.READ);
    }

    /** For callers that heed no hint. */
    private static Ask readOf(long cell, long serial) {
        return new Ask(cell, 0, serial, false, List.of(Item.question(Request.of(Transaction.READ, Crowd.TIMEOUT_NS))));
    }

    private Action put() {
        return Transaction.put("east", 1, Bytes.utf8("k"), Bytes.utf8("v" + values++));
    }

    private static boolean isRefusedWithHint(Ended ended) {
        return ended.outcome() instanceof Outcome.NotApplied refused
                && refused.reason() == Outcome.Reason.OVERLOADED
                && refused.retryAfterNs() > 0;
    }
}
