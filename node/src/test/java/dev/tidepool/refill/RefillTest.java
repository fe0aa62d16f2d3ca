package dev.tidepool.refill;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static dev.tidepool.inspect.InspectTest.status;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.antientropy.FillNews;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Standing;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.NodeState;
import dev.tidepool.health.Returns;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.repair.batch.StepBatch;
import dev.tidepool.repair.detect.ClusterView;
import dev.tidepool.repair.detect.Plan;
import dev.tidepool.repair.detect.Planner;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.store.Table;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimStorage;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.wire.Bytes;
import dev.tidepool.witness.DiskCheck;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes. There are seven, so each is a member of every cell. */
@Medium
class RefillTest {
    private static final int VOLUMES = 20;
    private static final Bytes KEY = Bytes.utf8("key");

    private Pool pool = new Pool(1, Seat.PER_CELL, Seat.PER_CELL, 1, VOLUMES);

    private List<Integer> first(int nodes) {
        return IntStream.range(0, nodes).mapToObj(pool::id).toList();
    }

    private void useCellsWhoseSwapsEndFills() {
        pool = Pool.unanchored(1, Seat.PER_CELL, Seat.PER_CELL, VOLUMES);
    }

    /** Only the fills of anchored cells stay. */
    private boolean isRenewed() {
        return pool.newest(pool.routes.get(0).cell()).isAnchored() || rowsIn(Table.FILLS, first(Seat.PER_CELL)) == 0;
    }

    private void holdSwapsUp() {
        pool.network.cutMethod(StepBatch.METHOD.code());
    }

    private void wipeInTurn(List<Integer> nodes) {
        for (int node : nodes) {
            pool.startEmpty(node);
            pool.clock.runFor(SECOND);
        }
    }

    private void writeAll(String value) {
        writeFrom(0, value);
    }

    private void writeFrom(int firstVolume, String value) {
        for (int i = firstVolume; i < VOLUMES; i++) {
            var put = Transaction.put("s" + i % Seat.PER_CELL, 1, KEY, Bytes.utf8(value));
            assertThat(pool.answer(i, put).result().verdict()).isEqualTo(Verdict.OK);
        }
    }

    private void assertAllHold(String value) {
        assertHoldFrom(0, value);
    }

    private void assertHoldFrom(int firstVolume, String value) {
        for (int i = firstVolume; i < VOLUMES; i++) {
            assertThat(pool.answer(i, Transaction.get(KEY)).result().values()).containsExactly(Bytes.utf8(value));
        }
    }

    private int rowsIn(Table table, List<Integer> nodes) {
        return nodes.stream()
                .mapToInt(node -> pool.at(node).store().size(table))
                .sum();
    }

    /** The task reboots the nodes on the disks that they have now. */
    private Runnable keepDisksOf(List<Integer> nodes) {
        nodes.forEach(pool::kill);
        Map<Integer, Map<String, byte[]>> disks = nodes.stream()
                .collect(Collectors.toMap(
                        node -> node, node -> pool.storage(node).disk().snapshot()));
        return () -> {
            nodes.forEach(pool::losePower);
            nodes.forEach(node -> pool.storage(node).disk().restore(Objects.requireNonNull(disks.get(node))));
            nodes.forEach(pool::start);
        };
    }

    @Test
    void everyDiskIsWipedTwiceWithNoSwapAndNoWriteIsLost() {
        holdSwapsUp();
        for (int wipes = 0; wipes < 2 * Seat.PER_CELL; wipes++) {
            writeAll("after " + wipes);
            wipeInTurn(List.of(pool.id(wipes % Seat.PER_CELL)));
            assertAllHold("after " + wipes);
        }
        pool.clock.runFor(5 * SECOND);
        assertThat(pool.census().cellsWith(Seat.PER_CELL)).isEqualTo(pool.cells());
        assertThat(status(pool, pool.id(0)).cells().withoutQuorum()).isZero();

        pool.network.heal();
        pool.becomesWholeWithin(60 * SECOND);
        assertThat(isRenewed()).isTrue();
    }

    @Test
    void threeNodesRefillAtOnceAndThenCarryTheCellsThroughThreeDeaths() {
        writeAll("kept");
        holdSwapsUp();
        first(3).forEach(pool::startEmpty);
        pool.clock.runFor(5 * SECOND);
        IntStream.range(3, 6).forEach(index -> pool.kill(pool.id(index)));
        assertAllHold("kept");
    }

    /** It tells them once that it refills, and once that it has. */
    @Test
    void noNodePassesTheNewsOfAWipeOn() {
        pool = new Pool(1, 60, 6, 1, 200);
        int wiped = pool.id(10);
        List<Integer> others = first(60).stream().filter(node -> node != wiped).toList();
        long before = rosterNewsAt(others);

        wipeInTurn(List.of(wiped));
        pool.clock.runFor(3 * SECOND);

        assertThat(rosterNewsAt(others) - before).isLessThan(3L * others.size());
        int incarnation = pool.at(wiped).node().replicas().trust().incarnation();
        assertThat(others)
                .map(node -> pool.at(node).node().health())
                .allMatch(seen -> seen.incarnation(wiped) == incarnation
                        && !seen.standings(wiped).refilling());
    }

    private long rosterNewsAt(List<Integer> nodes) {
        return nodes.stream()
                .flatMap(node -> pool.at(node).node().requestCounts().stream())
                .filter(count -> count.method().equals("roster.news"))
                .mapToLong(RequestCount::received)
                .sum();
    }

    @Test
    void refilledSeatsSurviveAPowerCut() {
        writeAll("kept");
        holdSwapsUp();
        wipeInTurn(first(5));
        first(Seat.PER_CELL).forEach(pool::losePower);
        first(Seat.PER_CELL).forEach(pool::start);
        pool.clock.runFor(5 * SECOND);
        assertAllHold("kept");
        pool.network.heal();
        pool.becomesWholeWithin(120 * SECOND);
    }

    @Test
    void soTheyDoOnDisksThatHadRebootedBeforeTheyRefilled() {
        holdSwapsUp();
        for (int node : first(4)) {
            pool.network.cutMethod(Survey.METHOD.code());
            wipeInTurn(List.of(node));
            pool.losePower(node);
            pool.network.heal();
            holdSwapsUp();
            pool.start(node);
            pool.within(90 * SECOND, () -> holdsAllSeats(node));
        }
        writeAll("kept");
        first(4).forEach(pool::losePower);
        first(4).forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        assertAllHold("kept");
    }

    /** It keeps its mark if the empty disk was another machine's. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDiskThatReturnsAfterARefillTakesItsSeatsBack(boolean keepsMark) {
        holdSwapsUp();
        for (int node : first(3)) {
            SimStorage right = pool.storage(node);
            pool.kill(node);
            if (!keepsMark) {
                right.losePower();
            }
            wipeInTurn(List.of(node));
            writeAll("without " + node);
            pool.kill(node);
            pool.startOn(node, right);
            pool.clock.runFor(10 * SECOND);
        }
        assertFirstFourHold("without " + pool.id(2));
        pool.network.heal();
        pool.becomesWholeWithin(60 * SECOND);
        pool.within(60 * SECOND, this::isRenewed);
    }

    @Test
    void fourDisksThatReturnTogetherLeaveTheRefilledOnesTheirSeats() {
        holdSwapsUp();
        var remounts = new ArrayList<Runnable>();
        var refilled = new ArrayList<SimStorage>();
        for (int node : first(4)) {
            SimStorage earlier = pool.storage(node);
            pool.kill(node);
            wipeInTurn(List.of(node));
            refilled.add(pool.storage(node));
            remounts.add(() -> pool.startOn(node, earlier));
        }
        writeAll("kept");
        first(4).forEach(pool::kill);
        // So only the first node hears that its seats have ended.
        pool.network.cut(first(4).subList(1, 4)::contains, node -> node > 0 && !first(4).contains(node));
        pool.network.cut(node -> node > 0 && !first(4).contains(node), first(4).subList(1, 4)::contains);
        remounts.forEach(Runnable::run);
        pool.clock.runFor(30 * SECOND);
        first(4).forEach(pool::kill);
        pool.network.heal();
        holdSwapsUp();
        IntStream.range(0, 4).forEach(index -> pool.startOn(pool.id(index), refilled.get(index)));
        pool.network.cutMethod(Claim.METHOD.code());
        pool.clock.runFor(10 * SECOND);
        assertThat(first(4)).allMatch(this::holdsAllSeats);
        assertAllHold("kept");
    }

    @Test
    void aRefillIsStillOwedAfterALongCut() {
        writeAll("kept");
        holdSwapsUp();
        pool.network.cutMethod(Survey.METHOD.code());
        wipeInTurn(first(1));
        pool.clock.runFor(600 * SECOND);
        pool.network.heal();
        holdSwapsUp();
        pool.within(60 * SECOND, () -> holdsAllSeats(pool.id(0)));
        assertFirstFourHold("kept");
    }

    @Test
    void andWhileItsPartnersAwaitAVouch() {
        writeAll("kept");
        holdSwapsUp();
        first(Seat.PER_CELL).forEach(pool::losePower);
        List<Integer> copies = first(Seat.PER_CELL).subList(1, Seat.PER_CELL);
        copies.forEach(node -> pool.start(node, true));
        wipeInTurn(first(1));
        pool.clock.runFor(120 * SECOND);
        assertThat(rowsIn(Table.FILLS, first(1))).isZero();
        copies.forEach(node -> pool.at(node).node().diskCheck().vouch(true));
        pool.within(60 * SECOND, () -> holdsAllSeats(pool.id(0)));
        assertFirstFourHold("kept");
    }

    /** Its machine refuses the node's earlier folder only from then on. */
    @Test
    void aRefillHasTakenAllInReachThoughFourNodesThatAreNoPartnersAreDead() {
        pool = new Pool(1, 11, 11, 1, VOLUMES);
        var drain = new RosterChange();
        pool.infos.subList(7, 11).forEach(node -> drain.setRole(node.name(), NodeRole.DRAINING));
        pool.change(drain);
        pool.clock.runFor(60 * SECOND);
        first(11).subList(7, 11).forEach(pool::kill);
        holdSwapsUp();
        pool.network.cutMethod(Claim.METHOD.code());
        pool.startEmpty(pool.id(0));
        pool.clock.runFor(20 * SECOND);
        Refill refill = pool.at(pool.id(0)).node().refill();
        assertThat(refill.hasTakenAllInReach()).isFalse();

        pool.network.heal();
        pool.within(60 * SECOND, refill::hasTakenAllInReach);
        assertThat(holdsAllSeats(pool.id(0))).isTrue();
    }

    private boolean holdsAllSeats(int node) {
        Replicas replicas = pool.at(node).node().replicas();
        return pool.routes.stream()
                .map(route -> replicas.row(route.cell()))
                .allMatch(row -> row != null && replicas.standing(row).isProven());
    }

    @Test
    void aMemberThatMissedTheNewsOfFourRefillsReportsNoLoss() {
        holdSwapsUp();
        pool.network.cutMethod(FillNews.METHOD.code());
        pool.network.cutMethod(MethodCode.WITNESS_SYNC.code);

        wipeInTurn(first(4));

        assertThat(status(pool, pool.id(6)).cells().withoutQuorum()).isZero();
        assertThat(pool.run(0, Transaction.READ)).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void aMemberRejoinsBesideARefilledSeat() {
        writeAll("kept");
        holdSwapsUp();
        wipeInTurn(first(1));
        reboot(pool.id(1));

        assertFirstFourHold("kept");
    }

    /** Its partners' answers are judged by the fills that it knows, so it must learn those that they name. */
    @Test
    void aMemberThatMissedARefillLearnsOfItAsItRejoins() {
        holdSwapsUp();
        int late = pool.id(1);
        pool.losePower(late);
        wipeInTurn(first(1));
        pool.within(10 * SECOND, () -> rowsIn(Table.FILLS, first(1)) == pool.cells());
        pool.kill(pool.id(0));

        pool.start(late);
        pool.within(10 * SECOND, () -> pool.at(late).node().replicas().trust().hasRejoined());

        assertThat(rowsIn(Table.FILLS, List.of(late))).isEqualTo(pool.cells());
    }

    @Test
    void aRefilledSeatRejoinsAfterItsOwnReboot() {
        writeAll("kept");
        holdSwapsUp();
        wipeInTurn(first(1));
        reboot(pool.id(0));

        assertFirstFourHold("kept");
    }

    @Test
    void soItDoesWithPartnersThatMissedItsFill() {
        writeAll("kept");
        holdSwapsUp();
        List.of(1, 2).forEach(index -> pool.kill(pool.id(index)));
        wipeInTurn(first(1));
        pool.clock.runFor(10 * SECOND);
        List.of(5, 6).forEach(index -> pool.kill(pool.id(index)));
        List.of(1, 2).forEach(index -> pool.start(pool.id(index)));
        pool.network.cut(List.of(pool.id(1), pool.id(2))::contains, List.of(pool.id(3), pool.id(4))::contains);
        pool.clock.runFor(2 * SECOND);
        reboot(pool.id(0));

        assertFirstFourHold("kept");
    }

    @Test
    void aDiskThatIsFoundOldRefills() {
        holdSwapsUp();
        Runnable restore = keepDisksOf(first(1));
        pool.start(pool.id(0));
        writeAll("later");
        pool.clock.runFor(3 * SECOND);
        restore.run();
        pool.clock.runFor(3 * SECOND);

        assertThat(pool.at(pool.id(0)).node().diskCheck().finding()).isEqualTo(DiskCheck.Finding.OLD);
        assertFirstFourHold("later");
    }

    @Test
    void fourOldDisksAreReportedAsLost() {
        Runnable restore = keepDisksOf(first(4));
        first(4).forEach(pool::start);
        pool.clock.runFor(3 * SECOND);
        restore.run();
        pool.clock.runFor(60 * SECOND);

        assertThat(rowsIn(Table.FILLS, first(Seat.PER_CELL))).isZero();
        assertThat(status(pool, pool.id(6)).cells().withoutQuorum()).isEqualTo(pool.cells());
    }

    @Test
    void aRefillGoesOnAfterARestart() {
        writeAll("kept");
        holdSwapsUp();
        pool.network.cutMethod(Claim.METHOD.code());
        wipeInTurn(first(1));
        pool.kill(pool.id(0));
        pool.network.heal();
        holdSwapsUp();
        pool.start(pool.id(0));
        pool.clock.runFor(3 * SECOND);

        assertFirstFourHold("kept");
    }

    @Test
    void aNodeThatIsWipedInADrainRefillsOnceItIsUndrained() {
        writeAll("kept");
        holdSwapsUp();
        String name = pool.infos.get(0).name();
        pool.change(new RosterChange().setRole(name, NodeRole.DRAINING));
        wipeInTurn(first(1));
        assertThat(rowsIn(Table.FILLS, first(1))).isZero();
        pool.change(new RosterChange().setRole(name, NodeRole.ACTIVE));
        pool.clock.runFor(3 * SECOND);

        assertFirstFourHold("kept");
    }

    /** If a client finished it after four refills, it would end them all, and the cell with them. */
    @Test
    void aSwapThatItsDriverLeftHalfVotedDoesNotLieInWait() {
        pool = new Pool(2, Seat.PER_CELL, Seat.PER_CELL, 1, 1_000); // The scrub would soon find one of a few cells.
        pool.leaveASwapHalfVotedAt(first(7).subList(4, 7));
        pool.kill(pool.id(0));

        pool.within(6 * SECOND, () -> pool.newest(pool.routes.get(0).cell()).generation() > 0);
    }

    @Test
    void repairGoesRoundAHalfVotedSwapThatWouldEndTheCell() {
        holdSwapsUp();
        pool.leaveASwapHalfVotedAt(List.of(pool.id(6)));
        pool.kill(pool.id(6));
        wipeInTurn(first(4));
        pool.start(pool.id(6));
        pool.clock.runFor(5 * SECOND);
        first(4).forEach(node -> pool.network.distance(node, 5 * MS));
        pool.network.heal();

        pool.becomesWholeWithin(60 * SECOND);
        writeAll("kept");
    }

    /** Repair cannot finish it in time. If each refill took the vote along, no quorum could go round it. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void aClientThatFinishesASwapAfterFourRefillsLeavesTheCellAQuorum(int firstVoter) {
        writeAll("kept");
        holdSwapsUp();
        pool.leaveASwapHalfVotedAt(first(7).subList(firstVoter, 7));
        first(4).forEach(node -> {
            pool.startEmpty(node);
            pool.clock.runFor(SECOND / 2);
        });
        pool.run(0, Transaction.READ);
        pool.network.heal();
        pool.clock.runFor(30 * SECOND);

        assertAllHold("kept");
    }

    /** The newcomer has missed a write, and is one of the four partners that are left. */
    @Test
    void aRefillFinishesASwapThatBringsANewcomer() {
        pool = new Pool(1, 8, 8, 1, VOLUMES);
        holdSwapsUp();
        List<Integer> members = pool.members(0);
        int newcomer = first(8).stream()
                .filter(node -> !members.contains(node))
                .findFirst()
                .orElseThrow();
        CellState state = pool.newest(pool.routes.get(0).cell());
        var seats = new ArrayList<>(state.membership().seats());
        seats.set(6, pool.offer(newcomer, new Offer(List.of(), List.of(state))));
        pool.answer(0, Transaction.put("s0", 1, KEY, Bytes.utf8("kept")));
        pool.clock.runFor(100 * MS);
        pool.leaveHalfVotedAt(members.subList(3, 6), seats);
        members.subList(0, 3).forEach(pool::startEmpty);
        pool.clock.runFor(3 * SECOND);
        members.subList(3, 6).forEach(pool::kill);

        assertThat(pool.members(0)).contains(newcomer);
        assertThat(pool.answer(0, Transaction.get(KEY)).result().values()).containsExactly(Bytes.utf8("kept"));
    }

    @Test
    void aSwapThatNoRefillMetIsNeverDecidedWhileAllMembersRun() {
        refillWhileASwapsVoterIsAway(4);
        writeWithTheVoterInEveryQuorum();

        assertAllHold("kept");
        writeAll("later");
    }

    /** With a death, three fills are as many as four. The voter is the first to answer. */
    @Test
    void norBesideADeadMemberIfAQuorumCanGoRoundIt() {
        refillWhileASwapsVoterIsAway(3);
        first(6).forEach(node -> pool.network.distance(node, 5 * MS));

        writeAll("later");
        assertAllHold("later");
    }

    @Test
    void norIfThatQuorumIsOutOfReachForAWhile() {
        refillWhileASwapsVoterIsAway(3);
        writeWithTheVoterInEveryQuorum();

        assertAllHold("kept");
        writeAll("later");
    }

    /** No node finds a peer to confirm a death, so all take the newcomers for alive. The voter is the first to answer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIfItsDeadNewcomersPassForAlive(boolean byRepair) {
        List<Integer> members = refillBehindAMove(Protocol.V6, newcomers -> {
            pool.network.cutMethod(MethodCode.HEALTH_PROBE.code);
            newcomers.forEach(pool::kill);
        });
        members.subList(4, 7).forEach(node -> pool.network.distance(node, 20 * MS));
        if (byRepair) {
            pool.network.heal();
            pool.network.cutMethod(MethodCode.HEALTH_PROBE.code);
            pool.clock.runFor(20 * SECOND);
        }

        pool.answer(0, Transaction.put("s0", 1, Bytes.utf8("other"), KEY));
        assertThat(pool.answer(0, Transaction.get(KEY)).result().values()).containsExactly(KEY);
        assertThat(pool.members(0)).isEqualTo(members);
    }

    /** Repair would finish it too, if any of its steps got through. */
    @Test
    void aRefillKeepsTryingToCloseAHalfVotedSwap() {
        holdSwapsUp();
        pool.leaveASwapHalfVotedAt(first(7).subList(3, 7));
        pool.network.cutMethod(StepBatch.FOR_REFILL.code());
        pool.startEmpty(pool.id(0));
        pool.clock.runFor(3 * SECOND / 2);
        assertThat(pool.whole()).isFalse();

        pool.network.heal();
        holdSwapsUp();

        pool.within(5 * SECOND / 4, pool::whole);
    }

    /** The two voters are in every quorum, and the swap leaves exactly four seats. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void twoRefillsGetPastASwapWhoseNewcomerWasWipedToo(int firstVoter) {
        pool = new Pool(1, 8, 8, 1, VOLUMES);
        holdSwapsUp();
        List<Integer> members = pool.members(0);
        int newcomer = first(8).stream()
                .filter(node -> !members.contains(node))
                .findFirst()
                .orElseThrow();
        CellState state = pool.newest(pool.routes.get(0).cell());
        var seats = new ArrayList<>(state.membership().seats());
        seats.set(2, pool.offer(newcomer, new Offer(List.of(), List.of(state))));
        pool.leaveHalfVotedAt(members.subList(2 + firstVoter, 4 + firstVoter), seats);
        pool.kill(members.get(1));
        pool.startEmpty(newcomer);
        pool.kill(members.get(0));
        pool.clock.runFor(SECOND);

        members.subList(0, 2).forEach(pool::startEmpty);

        pool.within(20 * SECOND, pool::whole);
    }

    /** The fill outlasts that swap, so four seats stay, and the cell may finish it. */
    @Test
    void anAnchoredCellOutlivesASwapWhoseNewcomersAreDead() {
        refillBehindAMove(Protocol.V7, newcomers -> newcomers.forEach(pool::kill));

        pool.answer(0, Transaction.put("s0", 1, Bytes.utf8("other"), KEY));
        assertThat(pool.answer(0, Transaction.get(KEY)).result().values()).containsExactly(KEY);
    }

    /** Every quorum has the voter. Its swap ends a fill, and needs the newcomers. */
    @ParameterizedTest
    @CsvSource({"6, false", "6, true", "7, false", "7, true"})
    void aCellThatIsBoundToASwapFinishesItOnceTheNewcomersAnswer(int level, boolean byRepair) {
        List<Integer> members = refillBehindAMove(level, newcomers -> {});
        pool.network.cutMethod(MethodCode.HEALTH_PROBE.code);
        members.subList(4, 7).forEach(pool::kill);
        if (byRepair) {
            pool.network.heal();
            pool.within(5 * SECOND, () -> !pool.members(0).equals(members));
        }

        pool.answer(0, Transaction.put("s0", 1, Bytes.utf8("other"), KEY));
        assertThat(pool.answer(0, Transaction.get(KEY)).result().values()).containsExactly(KEY);
        assertThat(pool.members(0)).isNotEqualTo(members);
    }

    /** Members that know of the fill refuse that vote, so a reader that repeated it would only wait. */
    @Test
    void aReadFinishesSuchASwapWithABallotOfItsOwn() {
        List<Integer> members = refillBehindAMove(Protocol.V7, newcomers -> {});
        members.subList(4, 7).forEach(pool::kill);
        long beganNs = pool.clock.nowNs();

        CellState read = pool.drive(pool.newest(pool.routes.get(0).cell()), Transaction.READ);

        assertThat(read.generation()).isOne();
        assertThat(pool.clock.nowNs() - beganNs).isLessThan(300 * MS);
    }

    /** They reach too few nodes to judge any, so only answers can show that the swap leaves four seats. */
    @Test
    void andSoDoesOneOnTheSmallerSideOfACut() {
        pool = new Pool(1, 16, 16, 1, VOLUMES);
        holdSwapsUp();
        List<Integer> members = pool.members(0);
        CellState state = pool.newest(pool.routes.get(0).cell());
        var seats = new ArrayList<>(state.membership().seats());
        List<Integer> side = new ArrayList<>(members.subList(0, 4));
        side.add(first(16).stream()
                .filter(node -> !members.contains(node))
                .findFirst()
                .orElseThrow());
        seats.set(6, pool.offer(side.get(4), new Offer(List.of(), List.of(state))));
        pool.leaveHalfVotedAt(members.subList(3, 4), seats);
        refillWhileAway(members.get(0), members.get(3));
        pool.network.isolate(node -> node > 0 && !side.contains(node));
        pool.clock.runFor(10 * SECOND);

        pool.answer(0, Transaction.put("s0", 1, KEY, KEY));
        assertThat(pool.members(0)).contains(side.get(4));
    }

    /** The first member refills without hearing of a move of the last three. Returns the members. */
    private List<Integer> refillBehindAMove(int level, Consumer<List<Integer>> toNewcomers) {
        pool = Pool.heldAt(level, 1, 10, 10, VOLUMES);
        pool.answer(0, Transaction.put("s0", 1, KEY, KEY));
        pool.clock.runFor(SECOND);
        holdSwapsUp();
        List<Integer> members = pool.members(0);
        toNewcomers.accept(leaveAMoveWithOneVote(3));
        refillWhileAway(members.get(0), members.get(3));
        return members;
    }

    private void refillWhileAway(int wiped, int away) {
        pool.kill(away);
        pool.startEmpty(wiped);
        pool.clock.runFor(3 * SECOND);
        pool.start(away);
        pool.clock.runFor(5 * SECOND);
    }

    /** The two that are away may have voted too. Only their return can show that the swap is not decided. */
    @Test
    void aSwapThatWouldEndTheCellWaitsForAbsentMembers() {
        refillBehindTwoVotes(node -> {});
        pool.network.heal();
        pool.run(0, Transaction.put("s0", 1, Bytes.utf8("other"), KEY));
        pool.clock.runFor(60 * SECOND);
        first(7).subList(3, 5).forEach(pool::start);

        pool.becomesWholeWithin(60 * SECOND);
        assertAllHold("kept");
    }

    @Test
    void butOnlyAsLongAsRepairWaitsForAnyNode() {
        useCellsWhoseSwapsEndFills();
        refillBehindTwoVotes(node -> {});
        pool.clock.runFor(120 * SECOND);
        pool.run(0, Transaction.put("s0", 1, Bytes.utf8("other"), KEY));
        pool.clock.runFor(10 * SECOND);

        assertThat(status(pool, pool.id(6)).cells().withoutQuorum()).isOne();
    }

    /** The last two nodes vote, and are away while the first four refill. Then the fourth and the fifth die. */
    private void refillBehindTwoVotes(Consumer<Integer> next) {
        writeAll("kept");
        holdSwapsUp();
        pool.leaveASwapHalfVotedAt(first(7).subList(5, 7));
        first(7).subList(5, 7).forEach(pool::kill);
        wipeInTurn(first(4));
        first(7).subList(3, 5).forEach(pool::kill);
        first(7).subList(5, 7).forEach(pool::start);
        first(7).subList(3, 5).forEach(next);
        pool.clock.runFor(10 * SECOND);
    }

    /** The two may have voted before their disks went, so the swap has to be finished. */
    @Test
    void aSwapWithTwoVotesEndsNoCellThatLosesTwoMoreDisks() {
        useCellsWhoseSwapsEndFills();
        refillBehindTwoVotes(pool::startEmpty);
        pool.run(0, Transaction.put("s0", 1, Bytes.utf8("other"), KEY));
        pool.clock.runFor(5 * SECOND);

        assertHoldFrom(1, "kept");
        writeFrom(1, "later");
        KnownBug.expect(
                "stale-swap-ends-fills",
                "the cell's answer",
                () -> assertThat(pool.run(0, Transaction.READ))
                        .as("the cell's answer")
                        .isInstanceOf(Outcome.Answered.class));
    }

    /** The wiped members may have decided the swap, so nobody may go round it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCellThatIsBoundToASwapWithThreeSeatsIsReportedAsLost(boolean votesWait) {
        pool = new Pool(1, 8, 8, 1, VOLUMES);
        holdSwapsUp();
        List<Integer> members = pool.members(0);
        List<Integer> newcomers = leaveAMoveWithOneVote(1);
        if (votesWait) {
            // All members then know of all four losses when they are asked, so only an override gets their votes.
            pool.network.cutMethod(Consensus.ACCEPT.code());
        }
        members.subList(0, 3).forEach(pool::startEmpty);
        newcomers.forEach(pool::startEmpty);
        pool.clock.runFor(10 * SECOND);
        if (votesWait) {
            pool.network.heal();
        }
        pool.run(0, Transaction.put("s0", 1, KEY, KEY));
        pool.clock.runFor(10 * SECOND);

        assertThat(pool.members(0)).containsAll(newcomers);
        assertThat(status(pool, members.get(3)).cells().withoutQuorum()).isPositive();
    }

    /** The voter is among the first four partners, and the last two know of no claim unless they are told. */
    @Test
    void aRefillSpreadsNoVoteForASwapWhoseNewcomersAreDead() {
        pool = Pool.unanchored(1, 10, 10, VOLUMES);
        pool.answer(0, Transaction.put("s0", 1, KEY, KEY));
        pool.clock.runFor(SECOND);
        holdSwapsUp();
        List<Integer> members = pool.members(0);
        leaveAMoveWithOneVote(3).forEach(pool::kill);
        members.subList(5, 7).forEach(node -> pool.network.distance(node, 20 * MS));
        pool.startEmpty(members.get(0));
        pool.clock.runFor(10 * SECOND);

        assertThat(pool.answer(0, Transaction.get(KEY)).result().values()).containsExactly(KEY);
        pool.answer(0, Transaction.put("s0", 1, KEY, Bytes.utf8("later")));
        assertThat(pool.members(0)).isEqualTo(members);
    }

    /** The swap replaces the last members, and the fourth votes for it. Returns the newcomers. */
    private List<Integer> leaveAMoveWithOneVote(int count) {
        CellState state = pool.newest(pool.routes.get(0).cell());
        var newcomers = new ArrayList<>(pool.running.keySet());
        newcomers.removeAll(pool.members(0));
        var seats = new ArrayList<>(state.membership().seats().subList(0, Seat.PER_CELL - count));
        newcomers.forEach(node -> seats.add(pool.offer(node, new Offer(List.of(), List.of(state)))));
        pool.leaveHalfVotedAt(pool.members(0).subList(3, 4), seats);
        return newcomers;
    }

    /** Of the first four nodes, those that are not wiped die. */
    private void refillWhileASwapsVoterIsAway(int wipes) {
        writeAll("kept");
        holdSwapsUp();
        pool.leaveASwapHalfVotedAt(List.of(pool.id(6)));
        pool.kill(pool.id(6));
        wipeInTurn(first(wipes));
        first(4).subList(wipes, 4).forEach(pool::kill);
        pool.start(pool.id(6));
        pool.clock.runFor(10 * SECOND);
    }

    private void writeWithTheVoterInEveryQuorum() {
        pool.network.cut(node -> node < 0, first(6).subList(3, 6)::contains);
        pool.run(0, Transaction.put("s0", 1, Bytes.utf8("other"), KEY));
        pool.network.heal();
        holdSwapsUp();
        pool.clock.runFor(5 * SECOND);
    }

    private void reboot(int node) {
        pool.losePower(node);
        pool.start(node);
        pool.clock.runFor(3 * SECOND);
    }

    private void assertFirstFourHold(String value) {
        pool.network.isolate(node -> node > 0 && !first(Seat.MAJORITY).contains(node));
        assertAllHold(value);
    }

    @Test
    void fourLostDisksAreReportedAsLost() {
        first(4).forEach(pool::startEmpty);
        pool.clock.runFor(60 * SECOND);
        assertThat(rowsIn(Table.FILLS, first(Seat.PER_CELL))).isZero();
        assertThat(status(pool, pool.id(6)).cells().withoutQuorum()).isEqualTo(pool.cells());
        assertThat(pool.run(0, Transaction.READ)).isNotInstanceOf(Outcome.Answered.class);
    }

    @Test
    void fourDisksThatWereOnlyUnmountedBringTheirCellsBack() {
        writeAll("kept");
        Runnable remount = keepDisksOf(first(4));
        first(4).forEach(pool::startEmpty);
        pool.clock.runFor(30 * SECOND);
        remount.run();
        pool.clock.runFor(10 * SECOND);
        assertAllHold("kept");
    }

    /** So that a recovery takes the cells for lost, as they are. */
    @Test
    void realDisksThatReturnAfterTheirRefillsLearnThatTheirSeatsAreVoid() {
        holdSwapsUp();
        List<Runnable> remounts = first(4).stream()
                .map(node -> {
                    Runnable remount = keepDisksOf(List.of(node));
                    wipeInTurn(List.of(node));
                    return remount;
                })
                .toList();
        remounts.forEach(Runnable::run);
        pool.clock.runFor(30 * SECOND);
        assertThat(pool.run(0, Transaction.READ)).isNotInstanceOf(Outcome.Answered.class);
        for (int node : first(4)) {
            Replicas replicas = pool.at(node).node().replicas();
            ReplicaRow row =
                    Objects.requireNonNull(replicas.row(pool.routes.get(0).cell()));
            assertThat(replicas.standing(row)).isEqualTo(Standing.VOID);
        }
    }

    /** Otherwise tallies would drop its replies, while status and a recovery counted its seats. */
    @Test
    void anOriginalHearsOfItsClonesBootThoughAllItsCellsAreRefilled() {
        writeAll("kept");
        holdSwapsUp();
        pool.network.cutMethod(MethodCode.WITNESS_TICK.code);
        Runnable wakeOriginal = pool.replaceWithClone(pool.id(6));
        pool.clock.runFor(3 * SECOND);
        wipeInTurn(first(1));
        wakeOriginal.run();
        pool.clock.runFor(10 * SECOND);
        pool.at(pool.id(6)).node().diskCheck().vouch(false);
        first(3).forEach(pool::kill);
        assertAllHold("kept");
    }

    @Test
    void noSwapRenewsOnlySomeOfTheRefilledSeats() {
        useCellsWhoseSwapsEndFills();
        holdSwapsUp();
        wipeInTurn(first(3));
        CellState state = pool.newest(pool.routes.get(0).cell());
        Plan plan = planFor(state);

        assertThat(plan.asked()).hasSameElementsAs(first(3));
        assertThat(plan.with(Map.of(pool.id(0), new Seat(pool.id(0), 1, 1)), state.membership()))
                .isNull();
    }

    /** It would gain no slack, and end a fill that comes meanwhile. */
    @Test
    void noSwapRenewsOnlyARejoinedSeatWhileAnotherIsLost() {
        useCellsWhoseSwapsEndFills();
        holdSwapsUp();
        reboot(pool.id(1));
        pool.network.cutMethod(Survey.METHOD.code());
        wipeInTurn(first(1));
        pool.clock.runFor(5 * SECOND);
        Plan plan = planFor(pool.newest(pool.routes.get(0).cell()));

        assertThat(plan.asked()).hasSameElementsAs(first(2));
        assertThat(plan.askingOnly(node -> node == pool.id(1))).isNull();
        assertThat(plan.askingOnly(node -> node == pool.id(0))).isNotNull();
    }

    @Test
    void noSwapLeavesOutANodeThatIsRefillingJustNow() {
        useCellsWhoseSwapsEndFills();
        holdSwapsUp();
        wipeInTurn(first(1));
        pool.network.cutMethod(Claim.METHOD.code());
        pool.startEmpty(pool.id(2));
        wipeInTurn(List.of(pool.id(1)));
        Plan plan = planFor(pool.newest(pool.routes.get(0).cell()));

        assertThat(plan.asked()).hasSameElementsAs(first(3));
        assertThat(plan.askingOnly(node -> node == pool.id(0))).isNull();
    }

    private Plan planFor(CellState state) {
        Node node = pool.at(pool.id(6)).node();
        RosterView roster = node.roster().view();
        List<ClusterView.Belief> beliefs = roster.nodes().stream()
                .sorted(Comparator.comparingInt(NodeInfo::id))
                .map(info -> new ClusterView.Belief(
                        info, NodeState.UP, false, roster.incarnation(info.id()), roster.standings(info.id())))
                .toList();
        return Objects.requireNonNull(new Planner(roster, node.replicas().fills())
                .mend(state, ClusterView.of(beliefs, false, Returns.NONE), any -> true));
    }

    /** Each such swap ends a fill, and each survey costs a partner a pass over its rows. */
    @Test
    void swapsThatKeepNamingTheLostSeatCostFewSurveys() {
        holdSwapsUp();
        wipeInTurn(first(1));
        long cell = pool.routes.get(0).cell();
        for (int swaps = 0; swaps < 100; swaps++) {
            CellState state = pool.newest(cell);
            pool.answer(
                    0,
                    new Action.Reseat(new Membership(
                            state.generation() + 1, state.membership().seats())));
            pool.clock.runFor(SECOND / 4);
        }
        Replicas wiped = pool.at(pool.id(0)).node().replicas();
        pool.within(
                20 * SECOND, () -> wiped.fills().in(cell, 100).of(pool.id(0)).seated());
        assertThat(pool.at(pool.id(1)).node().dispatcher().counts())
                .filteredOn(count -> count.method().equals(Survey.METHOD.name()))
                .singleElement()
                .matches(count -> count.received() < 25);
    }

    @Test
    void repairWaitsForARefillButNotForOneThatFails() {
        pool.network.cutMethod(Claim.METHOD.code());
        pool.startEmpty(pool.id(0));
        pool.clock.runFor(Timeouts.USUAL_NS);
        assertThat(pool.census().swapped()).isZero();
        pool.becomesWholeWithin(10 * SECOND);
    }
}
