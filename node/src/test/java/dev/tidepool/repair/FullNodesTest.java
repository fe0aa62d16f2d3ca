package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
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
import dev.tidepool.driver.Submitter;
import dev.tidepool.inspect.Explanation;
import dev.tidepool.inspect.Inspector;
import dev.tidepool.inspect.Roll;
import dev.tidepool.inspect.Sighting;
import dev.tidepool.inspect.StatusReport;
import dev.tidepool.inspect.Vitals;
import dev.tidepool.limits.Gauges;
import dev.tidepool.limits.Shortages;
import dev.tidepool.member.Limits;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Priority;
import dev.tidepool.store.Table;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Medium;
import dev.tidepool.wire.Bytes;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes that are short of room. Volume 0 has its primary on s0 and its secondary on s1. */
@Medium
class FullNodesTest {
    private static final Bytes KEY = Bytes.utf8("map");
    private static final int FULL = 81;
    private static final int EXHAUSTED = 99;

    @Test
    void putsAreRefusedBeforeTheHeapIsUsedUp() {
        var pool = new Pool(1, 7, 3, 1, 200);
        long heapBytes = 34 << 20;
        long capacityBytes = heapBytes - Limits.workingBytes(heapBytes);
        pool.running.values().forEach(each -> each.node().limits().measured(new Gauges(heapBytes, 1L << 40, 1, 100)));

        int stored = 0;
        for (int volume = 0; volume < 200; volume++) {
            Outcome outcome = pool.run(volume, Transaction.put("s" + volume % 3, 1, KEY, Bytes.wrap(new byte[7_000])));
            if (outcome instanceof Outcome.Answered) {
                assertThat(stored++).as("puts stored before this one").isEqualTo(volume);
            } else {
                assertFull(outcome);
            }
        }

        assertThat(stored * 7_000L).as("most of the room is put to use").isGreaterThan(capacityBytes / 2);
        assertThat(pool.running.values())
                .allSatisfy(each -> assertThat(each.store().heapBytes()).isLessThan(capacityBytes * FULL / 100));
    }

    @ParameterizedTest
    @ValueSource(ints = {FULL, EXHAUSTED})
    void allButGrowthGoesOn(int percent) {
        var pool = new Pool(2, 7, 3, 1, 3);
        assertOk(pool, put(1, 4_000));
        fill(pool, pool.running.keySet(), percent);

        assertFull(pool.run(0, put(1, 4_001)));
        assertAllButGrowthGoesOn(pool);
    }

    /** A read would otherwise spare the write its question, and a try that is turned away stays in doubt. */
    @Test
    void growthRightAfterAReadIsSurelyNotApplied() {
        for (int member = 0; member <= 3; member++) {
            var pool = new Pool(2, 7, 3, 1, 3);
            fill(pool, pool.members(0).stream().skip(member).limit(4).toList(), FULL);
            Route created = pool.routes.get(0);
            var route = new Route(created.name(), created.location(), null);
            Submitter cells = Callers.on(pool.client);
            Function<Action, Outcome> run =
                    action -> pool.await(done -> cells.submit(route, Request.of(action, 2 * SECOND), done));

            assertThat(run.apply(Transaction.get(KEY))).isInstanceOf(Outcome.Answered.class);
            assertFull(run.apply(put(1, 4_000)));
        }
    }

    @Test
    void aFullNodeIsNoRoomForADrain() {
        var pool = new Pool(2, 7, 3, 1, 3);
        fill(pool, List.of(pool.id(0)), FULL);
        Map<Integer, Vitals> vitals =
                pool.await(done -> Inspector.vitals(pool.client, List.of(pool.id(0), pool.id(1)), done));

        assertThat(vitals.values().stream().filter(Vitals::hasRoom).map(Vitals::node))
                .containsExactly(pool.id(1));
    }

    /** While a notice could be overtaken by its reply, that showed on about one seed in 50. */
    @ParameterizedTest
    @CsvSource({FULL + ", 300", EXHAUSTED + ", 100"})
    void fullMembersRefuseGrowthInAnyOrderOfMessages(int percent, int seeds) {
        for (int seed = 1; seed <= seeds; seed++) {
            var pool = new Pool(seed, 7, 3, 1, 3);
            assertOk(pool, put(1, 4_000));
            fill(pool, pool.running.keySet(), percent);
            assertFull(pool.run(0, put(1, 4_001)));
            fill(pool, pool.running.keySet(), 10);
            assertOk(pool, put(1, 4_002));
        }
    }

    /** Some of these moments fall between the write's promises and its votes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aWriteEndsSoonIfMembersRunOutOfRoomMeanwhile(int spared) {
        for (long afterNs = 0; afterNs < 6 * MS; afterNs += MS / 10) {
            var pool = new Pool(2, 7, 3, 1, 3);
            assertOk(pool, put(1, 4_000));
            List<Integer> filling = pool.members(0).subList(spared, 7);
            pool.clock.after(afterNs, () -> fill(pool, filling, EXHAUSTED));
            long beganNs = pool.clock.nowNs();

            Outcome outcome = pool.run(0, put(1, 4_001));

            assertThat(pool.clock.nowNs() - beganNs)
                    .as("%s, at %d ns", outcome, afterNs)
                    .isLessThan(SECOND);
            Bytes value = pool.answer(0, Transaction.get(KEY)).result().values().get(0);
            if (!(outcome instanceof Outcome.Unknown)) {
                assertThat(value.size()).isEqualTo(outcome instanceof Outcome.Answered ? 4_001 : 4_000);
            }
        }
    }

    /** Nodes that share a disk each measure it once a second. A writer that never rests sends its tries with no question. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void writesEndSoonWhileOneMemberAfterAnotherRunsOutOfRoom(int seed) {
        var pool = new Pool(seed, 7, 3, 1, 3);
        var random = new SplittableRandom(seed);
        assertOk(pool, put(1, 1_000));
        long spreadNs = seed % 2 == 0 ? SECOND : 20 * MS;
        pool.members(0)
                .forEach(node ->
                        pool.clock.after(random.nextLong(spreadNs), () -> fill(pool, List.of(node), EXHAUSTED)));
        Submitter writer = Callers.on(pool.client);
        Route route = pool.routes.get(0).copy();
        Outcome last = null;

        for (int write = 1; write <= 40; write++) {
            long beganNs = pool.clock.nowNs();
            Request request = Request.of(put(1, 1_000 + write), 10 * SECOND);
            last = pool.await(done -> writer.submit(route, request, done));
            assertThat(pool.clock.nowNs() - beganNs).as("%s", last).isLessThan(2 * SECOND);
            pool.clock.runFor(write < 10 ? 0 : 50 * MS);
        }

        assertFull(last);
    }

    private static void assertAllButGrowthGoesOn(Pool pool) {
        assertFull(pool.run(
                0, new Transaction(List.of(), List.of(KEY), put(1, 3_000).writes())));
        assertThat(pool.running.values())
                .allSatisfy(each ->
                        assertThat(hasVote(pool, each.node().replicas())).isFalse());
        assertThat(create(pool, "new")).isEqualTo(Creation.FULL);

        assertThat(pool.answer(0, put(9, 5_000)).result().verdict()).isEqualTo(Verdict.REFUSED);
        assertOk(pool, Transaction.get(KEY));
        assertOk(pool, new Action.Promote("s1", 1));
        assertOk(pool, new Action.Attach("s1", 2, "s0"));
        assertOk(pool, new Action.Promote("s0", 3));
        assertOk(pool, put(4, 3_000));
        assertOk(pool, new Action.Delete());
    }

    @Test
    void aWriteOfTheSameSizeGoesOnUntilTheLastResort() {
        var pool = new Pool(3, 7, 3, 1, 3);
        assertOk(pool, put(1, 4_000));
        fill(pool, pool.running.keySet(), FULL);
        assertOk(pool, put(1, 4_000));
        fill(pool, pool.running.keySet(), EXHAUSTED);
        assertFull(pool.run(0, put(1, 4_000)));
    }

    @Test
    void thePutThatEndsAFailoverIsNotHeldBack() {
        var pool = new Pool(3, 7, 3, 1, 3);
        fill(pool, pool.running.keySet(), EXHAUSTED);
        assertFull(pool.run(0, put(1, 100)));
        assertThat(pool.run(0, new Request(put(1, 100), Priority.FAILOVER, 2 * SECOND)))
                .isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void growthResumesWhenThereIsRoomAgain() {
        var pool = new Pool(4, 7, 3, 1, 3);
        fill(pool, pool.running.keySet(), FULL);
        assertFull(pool.run(0, put(1, 4_000)));
        fill(pool, pool.running.keySet(), 1);
        pool.clock.runFor(Shortages.KEPT_NS + SECOND);
        assertOk(pool, put(1, 4_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSlotThatOnlySomeHadRoomToVoteInBlocksNothing(boolean promote) {
        var pool = new Pool(5, 7, 3, 1, 3);
        List<Integer> members = pool.members(0);
        fill(pool, members.subList(2, 7), EXHAUSTED);
        CellState state = pool.newest(pool.routes.get(0).cell());
        var growth = new Batch(List.of(new Command(7, 1, put(1, 8_000))));
        pool.client.tell(
                members,
                Consensus.ACCEPT,
                Priority.CLIENT,
                new Accept(state.cell(), state.slot() + 1, new Vote(new Ballot(1, 2), growth), null));
        pool.clock.runFor(SECOND);
        assertThat(members.stream()
                        .filter(id -> hasVote(pool, pool.at(id).node().replicas())))
                .containsExactlyElementsOf(members.subList(0, 2));

        // Every quorum now sees the vote, and needs two members that refused it.
        pool.network.cut(from -> from == -1, members.subList(4, 7)::contains);
        assertOk(pool, promote ? new Action.Promote("s1", 1) : new Action.Attach("s0", 1, "s2"));
    }

    @Test
    void aMemberWithNoRoomStaysBehindUntilAFailoverNeedsIt() {
        var pool = new Pool(6, 7, 3, 1, 3);
        List<Integer> members = pool.members(0);
        leaveBehind(pool, members.get(0));
        pool.network.cut(from -> from == -1, members.subList(4, 7)::contains);
        assertOk(pool, new Action.Promote("s1", 1));
    }

    @Test
    void orUntilAnAttachOrAShrinkingWriteDoes() {
        for (Action action : List.of(new Action.Attach("s0", 1, "s2"), put(1, 10))) {
            var pool = new Pool(6, 7, 3, 1, 3);
            leaveBehind(pool, pool.members(0).get(0));
            pool.members(0).subList(4, 7).forEach(pool::kill);
            assertOk(pool, action);
        }
    }

    @Test
    void orRepair() {
        var pool = new Pool(6, 12, 12, 1, 1);
        List<Integer> members = pool.members(0);
        leaveBehind(pool, members.get(0));
        members.subList(4, 7).forEach(pool::kill);
        pool.within(15 * SECOND, () -> pool.running.keySet().containsAll(pool.members(0)));
    }

    @Test
    void butNotWhileTheOthersAreEnough() {
        var pool = new Pool(6, 7, 3, 1, 3);
        int full = pool.members(0).get(0);
        leaveBehind(pool, full);
        pool.answer(1, new Action.Attach("s1", 1, "s0")); // So the caller hears who is full.
        pool.clock.runFor(SECOND);
        for (int i = 1; i <= 20; i++) {
            assertOk(pool, put(1, 8_000 - i));
            pool.clock.runFor(SECOND / 10);
        }
        assertThat(keyBytesAt(pool, full)).isZero();
    }

    @Test
    void norIfThreeAreBehind() {
        var pool = new Pool(6, 7, 3, 1, 3);
        List<Integer> full = pool.members(0).subList(0, 3);
        fill(pool, full, EXHAUSTED);
        pool.network.cut(full::contains, to -> !full.contains(to));
        assertOk(pool, put(1, 8_000));
        pool.network.heal();
        pool.answer(1, new Action.Attach("s1", 1, "s0"));
        for (int epoch = 1; epoch <= 10; epoch++) {
            pool.clock.runFor(SECOND / 10);
            assertOk(pool, new Action.Attach("s0", epoch, "s2"));
        }
        assertThat(full).allMatch(node -> keyBytesAt(pool, node) == 0);
    }

    @Test
    void aMemberWhoseHeapIsUsedUpDoesNotCountAsHealthy() {
        var pool = new Pool(6, 7, 3, 1, 700);
        for (int volume = 1; volume < 700; volume++) {
            pool.answer(volume, Transaction.put("s" + volume % 3, 1, KEY, Bytes.wrap(new byte[7_000])));
        }
        List<Integer> members = pool.members(0);
        leaveBehind(pool, members.get(0));
        Limits limits = pool.at(members.get(0)).node().limits();
        limits.measured(new Gauges(1_000, 1L << 40, 1, 100));
        pool.clock.runFor(Pool.CENSUS_LAG_NS);

        assertThat(pool.census().cellsWith(6)).isEqualTo(pool.cells());
        Explanation told = explain(pool, members.get(1), "v0");
        assertThat(told.slack()).isEqualTo(2);
        assertThat(told.members()).anyMatch(member -> member.detail().contains("no heap"));
        assertThat(explain(pool, members.get(1), "v1").slack())
                .as("where it is level")
                .isEqualTo(3);

        limits.measured(new Gauges(1L << 30, 1L << 40, 1, 100));
        pool.clock.runFor(Pool.CENSUS_LAG_NS);
        assertThat(pool.census().cellsWith(7)).isEqualTo(pool.cells());
        members.subList(4, 7).forEach(pool::kill);
        assertOk(pool, new Action.Promote("s1", 1));
    }

    @Test
    void aPromoteThatNeedsSuchAMemberGoesOn() {
        var pool = new Pool(6, 7, 3, 1, 700);
        for (int volume = 1; volume < 700; volume++) {
            pool.answer(volume, Transaction.put("s" + volume % 3, 1, KEY, Bytes.wrap(new byte[7_000])));
        }
        List<Integer> members = pool.members(0);
        leaveBehind(pool, members.get(0));
        Limits limits = pool.at(members.get(0)).node().limits();
        limits.measured(new Gauges(1_000, 1L << 40, 1, 100));
        pool.clock.runFor(Pool.CENSUS_LAG_NS);
        members.subList(4, 7).forEach(pool::kill);
        Outcome promote = pool.run(0, new Action.Promote("s1", 1));

        limits.measured(new Gauges(1L << 30, 1L << 40, 1, 100));
        assertOk(pool, new Action.Promote("s1", 1));
        KnownBug.expect(
                "full-member-blocks-repair-and-attach",
                "NO_MAJORITY",
                () -> assertThat(promote).isInstanceOf(Outcome.Answered.class));
    }

    @Test
    void cellsWhoseMembersAreAllOutOfHeapCommitAndHaveNoSlack() {
        var pool = new Pool(6, 7, 3, 1, 700);
        for (int volume = 0; volume < 700; volume++) {
            pool.answer(volume, Transaction.put("s" + volume % 3, 1, KEY, Bytes.wrap(new byte[7_000])));
        }
        pool.clock.runFor(SECOND);
        pool.running.values().forEach(each -> each.node().limits().measured(new Gauges(1_000, 1L << 40, 1, 100)));
        pool.clock.runFor(Pool.CENSUS_LAG_NS);

        assertThat(pool.census().cellsWith(4)).isEqualTo(pool.cells());
        assertOk(pool, new Action.Promote("s1", 1));
    }

    private static Explanation explain(Pool pool, int node, String volume) {
        return pool.await(done -> pool.at(node).node().inspection().inspector().explain(volume, done));
    }

    private static void leaveBehind(Pool pool, int full) {
        fill(pool, List.of(full), EXHAUSTED);
        pool.network.cut(from -> from == full, to -> to != full);
        assertOk(pool, put(1, 8_000));
        pool.clock.runFor(20 * MS);
        pool.network.heal();
        pool.clock.runFor(SECOND);
        assertThat(keyBytesAt(pool, full)).isZero();
    }

    private static int keyBytesAt(Pool pool, int node) {
        CellState state =
                pool.at(node).node().replicas().state(pool.routes.get(0).cell());
        return Objects.requireNonNull(state).keys().sizeBytes();
    }

    @Test
    void newCellsAndRepairAvoidAFullNode() {
        var pool = new Pool(7, 10, 5, 1, 60);
        int full = pool.id(3);
        fill(pool, List.of(full), FULL);
        int rows = pool.at(full).store().size(Table.REPLICAS);

        for (int i = 0; i < 10; i++) {
            assertThat(Objects.requireNonNull(create(pool, "new" + i).route())
                            .location()
                            .nodes())
                    .doesNotContain(full);
        }
        pool.kill(pool.id(4));
        pool.within(60 * SECOND, pool::whole);
        pool.clock.runFor(60 * SECOND);

        assertThat(pool.at(full).store().size(Table.REPLICAS)).isLessThanOrEqualTo(rows);
    }

    @Test
    void aVolumeGrowsThoughOneMemberIsFullWhileOtherNodesHaveRoom() {
        var pool = new Pool(11, 12, 6, 1, 1);
        assertOk(pool, put(1, 1_000));
        fill(pool, List.of(pool.members(0).get(0)), FULL);
        pool.clock.runFor(Pool.HOLD_NS + 60 * SECOND);

        // A caller's first write may end before the full member has answered.
        pool.run(0, put(1, 2_000));
        pool.clock.runFor(SECOND);
        Outcome outcome = pool.run(0, put(1, 4_000));
        assertThat(outcome).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void aSeatThatLeftAFullNodeDoesNotReturnToItsRow() {
        var pool = new Pool(12, 12, 6, 1, 3);
        int full = pool.members(0).get(0);
        fill(pool, List.of(full), 88);
        pool.within(60 * SECOND, () -> !pool.members(0).contains(full));
        List<Integer> members = pool.members(0);
        for (int look = 0; look < 120; look++) {
            pool.clock.runFor(SECOND);
            assertThat(pool.members(0)).isEqualTo(members);
        }
    }

    @Test
    void aNodeThatIsTooSmallForItsShareDoesNotFillAgain() {
        var pool = new Pool(15, 12, 6, 1, 60);
        for (int volume = 0; volume < 60; volume++) {
            pool.answer(volume, Transaction.put("s" + volume % 6, 1, KEY, Bytes.wrap(new byte[7_000])));
        }
        pool.clock.runFor(10 * SECOND);
        int small = pool.id(0);
        Limits limits = pool.at(small).node().limits();
        Gauges disk = diskFilledTo(pool, small, 100);
        limits.measured(disk);
        assertThat(limits.refusesGrowth()).isTrue();
        pool.within(900 * SECOND, () -> !limits.refusesGrowth());

        long shedTo = seats(pool, small);
        for (int second = 0; second < 900 && !limits.refusesGrowth(); second++) {
            pool.clock.runFor(SECOND);
            limits.measured(disk);
        }
        pool.clock.runFor(Pool.CENSUS_LAG_NS);
        KnownBug.expect(
                "full-member-stops-growth",
                "full again",
                () -> assertThat(limits.refusesGrowth())
                        .as("full again, with %d seats after %d", seats(pool, small), shedTo)
                        .isFalse());
    }

    @Test
    void aFullNodeGivesSeatsOnlyToNodesWithPlentyOfRoom() {
        var pool = new Pool(13, 9, 3, 1, 60);
        int full = pool.id(0);
        int roomy = pool.id(1);
        List<Integer> low = pool.running.keySet().stream()
                .filter(id -> id != full && id != roomy)
                .toList();
        LongSupplier seatsOfLow =
                () -> low.stream().mapToLong(id -> seats(pool, id)).sum();
        long ofLow = seatsOfLow.getAsLong();
        long ofRoomy = seats(pool, roomy);
        fill(pool, low, 72);
        fill(pool, List.of(full), 200);
        pool.clock.runFor(200 * SECOND);

        assertThat(seats(pool, roomy)).isGreaterThan(ofRoomy);
        assertThat(seatsOfLow.getAsLong()).isEqualTo(ofLow);
    }

    @Test
    void onlyACellWithNoSlackIsRepairedOntoFullNodes() {
        var pool = new Pool(8, 12, 6, 1, 1);
        List<Integer> members = pool.members(0);
        List<Integer> others = pool.running.keySet().stream()
                .filter(id -> !members.contains(id))
                .toList();
        // A large disk, so that the cells which these take leave them as full as they are.
        others.forEach(id -> pool.at(id).node().limits().measured(new Gauges(1L << 30, 1L << 40, FULL, 100)));

        for (int dead : members.subList(0, 2)) {
            pool.kill(dead);
            pool.clock.runFor(Pool.HOLD_NS + 30 * SECOND);
        }
        assertThat(pool.members(0)).isEqualTo(members);

        pool.kill(members.get(2));
        pool.within(
                Pool.HOLD_NS + 30 * SECOND,
                () -> pool.members(0).stream().filter(pool.running::containsKey).count() > 4);
    }

    @Test
    void aFullNodesSeatsAreRenewedAfterAReboot() {
        var pool = new Pool(9, 7, 3, 1, 20);
        pool.losePower(pool.id(4));
        pool.start(pool.id(4));
        fill(pool, pool.running.keySet(), EXHAUSTED);
        pool.becomesWholeWithin(60 * SECOND);
    }

    @Test
    void theSeatsThatAWipedNodeHasNoRoomForGoToOthers() {
        var pool = new Pool(9, 10, 5, 1, 20);
        int wiped = pool.members(0).get(0);
        pool.losePower(wiped);
        pool.startEmpty(wiped);
        pool.at(wiped).node().limits().measured(new Gauges(1L << 30, 1L << 40, FULL, 100));
        pool.within(15 * SECOND, pool::whole);
    }

    @Test
    void aSurveyShowsWhoIsShort() {
        var pool = new Pool(10, 7, 3, 1, 3);
        fill(pool, List.of(pool.id(1)), 75);
        fill(pool, List.of(pool.id(2)), FULL);
        Sighting seen = pool.await(pool.at(pool.id(0)).node().inspection()::survey);
        StatusReport report = StatusReport.of(
                null, Roll.of(pool.at(pool.id(0)).node().roster().view()), seen, List.of(), 0);
        assertThat(report.healthy()).isFalse();
        assertThat(report.nodes())
                .filteredOn(node -> node.shortage() != null)
                .map(node -> node.node() + " " + node.condition() + ": " + node.shortage())
                .containsExactly("n1 UP: low on disk space", "n2 FULL: short of disk space, and refuses growth");
    }

    @Test
    void aVolumeGrowsOnceItsMembersHaveRoomAgain() {
        var pool = new Pool(2, 7, 3, 1, 3);
        assertOk(pool, put(1, 4_000));
        fill(pool, pool.running.keySet(), FULL);
        assertFull(pool.run(0, put(1, 4_001)));
        fill(pool, pool.running.keySet(), 10);
        assertOk(pool, put(1, 4_001));
    }

    @ParameterizedTest
    @ValueSource(ints = {FULL, EXHAUSTED})
    void andOnceItsFullMemberHasDied(int percent) {
        var pool = new Pool(2, 7, 3, 1, 3);
        int full = pool.members(0).get(0);
        fill(pool, List.of(full), percent);
        pool.run(0, put(1, 1));
        pool.clock.runFor(SECOND);
        // It is often slower than the quorum.
        for (int i = 0; i < 20; i++) {
            assertFull(pool.run(0, put(1, 4_000)));
        }
        pool.kill(full);
        assertOk(pool, put(1, 4_000));
    }

    @Test
    void aVolumeIsCreatedOnceSevenNodesHaveRoomAgain() {
        var pool = new Pool(2, 10, 5, 1, 3);
        var creator =
                new Creator(pool.client, pool.at(pool.id(0)).node().roster().view());
        var volume = new NewVolume("new", "s0", "s1");
        fill(pool, pool.running.keySet(), FULL);
        assertThat(pool.<Creation>await(done -> creator.create(volume, done))).isEqualTo(Creation.FULL);
        fill(pool, pool.running.keySet().stream().skip(3).toList(), 10);
        assertThat(pool.<Creation>await(done -> creator.create(volume, done)).status())
                .isEqualTo(Creation.Status.CREATED);
    }

    @Test
    void alsoIfThirtyOthersAreStillFull() {
        var pool = new Pool(2, 40, 10, 1, 3);
        var creator =
                new Creator(pool.client, pool.at(pool.id(0)).node().roster().view());
        var volume = new NewVolume("new", "s0", "s1");
        fill(pool, pool.running.keySet(), FULL);
        for (int i = 0; i < 10; i++) {
            var early = new NewVolume("early" + i, "s" + i, "s" + (i + 1) % 10);
            assertThat(pool.<Creation>await(done -> creator.create(early, done)))
                    .isEqualTo(Creation.FULL);
        }
        fill(pool, pool.running.keySet().stream().skip(30).toList(), 10);
        assertThat(pool.<Creation>await(done -> creator.create(volume, done)).status())
                .isEqualTo(Creation.Status.CREATED);
    }

    @Test
    void fullNodesKeepTheSeatsThatStopAnotherRackFromHavingAMajority() {
        var pool = new Pool(14, 12, 3, 1, 12);
        fill(pool, pool.idsIn(0), 200);
        pool.clock.runFor(200 * SECOND);
        for (int volume = 0; volume < 12; volume++) {
            for (int rack = 0; rack < 3; rack++) {
                assertThat(pool.members(volume).stream().filter(pool.idsIn(rack)::contains))
                        .hasSizeLessThan(4);
            }
        }
    }

    private static long seats(Pool pool, int node) {
        return pool.at(node).node().repair().census().seats();
    }

    /** Gives the nodes disks of which their rows take this share. */
    private static void fill(Pool pool, Collection<Integer> nodes, int percent) {
        for (int id : nodes) {
            pool.at(id).node().limits().measured(diskFilledTo(pool, id, percent));
        }
    }

    private static Gauges diskFilledTo(Pool pool, int node, int percent) {
        long diskBytes = (12 << 20) + 5 * (100 * pool.at(node).store().heapBytes() / percent);
        return new Gauges(1L << 30, diskBytes, 1, 100);
    }

    private static Transaction put(long epoch, int bytes) {
        return Transaction.put("s0", epoch, KEY, Bytes.wrap(new byte[bytes]));
    }

    private static Creation create(Pool pool, String name) {
        var creator =
                new Creator(pool.client, pool.at(pool.id(0)).node().roster().view());
        return pool.await(done -> creator.create(new NewVolume(name, "s0", "s1"), done));
    }

    private static boolean hasVote(Pool pool, Replicas replicas) {
        return replicas.pledge(Objects.requireNonNull(
                                replicas.state(pool.routes.get(0).cell())))
                        .vote()
                != null;
    }

    private static void assertOk(Pool pool, Action action) {
        assertThat(pool.answer(0, action).result().verdict()).isEqualTo(Verdict.OK);
        pool.clock.runFor(SECOND / 10);
    }

    private static void assertFull(Outcome outcome) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.NotApplied.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Outcome.Reason.FULL));
    }
}
