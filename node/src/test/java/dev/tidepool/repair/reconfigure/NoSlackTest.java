package dev.tidepool.repair.reconfigure;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Driver;
import dev.tidepool.repair.Census;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.testing.Medium;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What may hold up the swap of a cell that one more loss would stop. All times are simulated. */
class NoSlackTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    @Medium
    void aFarMemberGetsNoRestBetweenTheSteps(int seed) {
        Pool pool = withAFarMember(seed);
        List<Integer> line = drivers(pool);
        var health = pool.at(line.get(0)).node().health();
        CellState weak = wipeTheLastThreeDrivers(pool);
        // The time runs from when the first driver knows of all three, which can itself take seconds.
        pool.within(
                15 * SECOND,
                () -> weak.membership().seats().stream()
                                .filter(seat -> health.incarnation(seat.node()) != seat.incarnation())
                                .count()
                        == 3);
        assertThat(getsASeatWithin(pool, weak, 2 * SECOND)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7, 10})
    @Medium
    void soTheCellGetsASeatSoonAfterItsLosses(int seed) {
        Pool pool = withAFarMember(seed);
        assertThat(getsASeatWithin(pool, wipeTheLastThreeDrivers(pool), 2 * SECOND))
                .as("mended")
                .isTrue();
    }

    /** The driver's own core is calm, and the third death is not known yet. Rests would take seconds. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 8, 9, 11})
    void norDoesASwampedOneWhileTheCellsMembersAreDying(int seed) {
        var pool = new Pool(seed, 24, 12, 1, 1);
        pool.network.distance(drivers(pool).get(3), 150 * MS);
        keepSwamped(pool, drivers(pool).get(3));
        pool.kill(drivers(pool).get(6)); // By that swap the driver learns how late the member is.
        pool.clock.runFor(10 * SECOND);
        List<Integer> line = drivers(pool);
        CellState weak = pool.newest(pool.routes.get(0).cell());
        pool.change(new RosterChange().stopRepair(true));
        line.subList(5, 7).forEach(pool::kill);
        pool.clock.runFor(15 * SECOND);
        pool.change(new RosterChange().stopRepair(false));
        pool.kill(line.get(4));

        assertThat(getsASeatWithin(pool, weak, 3 * SECOND / 2)).isTrue();
    }

    private static void keepSwamped(Pool pool, int node) {
        pool.at(node).node().health().load().sample(400 * MS);
        pool.clock.after(5 * MS, () -> keepSwamped(pool, node));
    }

    @Test
    void aContendedSwapPassesThoseOfCellsWithSlack() {
        var pool = new Pool(1, 24, 12, 3, 2);
        var node = pool.at(pool.members(0).get(0)).node();
        var driver = new CellDriver(
                new Driver(pool.client, (lost, priority) -> {}),
                node.replicas(),
                node.roster().view(),
                pool.client);
        CellState weak = pool.newest(pool.routes.get(0).cell());
        CellState cutOff = pool.newest(pool.routes.get(1).cell());
        var unreachable = new ArrayList<>(pool.members(1));
        unreachable.removeAll(pool.members(0));
        assertThat(unreachable).hasSizeGreaterThanOrEqualTo(Seat.MAJORITY);
        pool.network.cut(from -> from < 0, unreachable::contains);
        for (int i = 0; i < 200; i++) {
            driver.reseat(cutOff, sameSeats(cutOff), false, state -> {});
        }
        driver.reseat(weak, sameSeats(weak), true, state -> {});
        pool.within(SECOND, () -> pool.newest(weak.cell()).generation() > weak.generation());
    }

    @Test
    void contendedSwapsTakeTurnsBesideASwampedMemberAndNoneIsTurnedAway() {
        var pool = new Pool(1, 7, 7, 1, 10);
        var node = pool.at(pool.id(0)).node();
        node.health().load().sample(100 * MS);
        node.health().load().sample(100 * MS);
        pool.ask(pool.id(0), Census.METHOD, Nothing.NOTHING);
        assertThat(pool.client.congestion().isSwamped(pool.id(0))).isTrue();
        var driver = new CellDriver(
                new Driver(pool.client, (lost, priority) -> {}),
                node.replicas(),
                node.roster().view(),
                pool.client);

        for (var route : pool.routes) {
            CellState weak = pool.newest(route.cell());
            driver.reseat(weak, sameSeats(weak), true, state -> {});
        }

        pool.clock.runFor(SECOND);

        assertThat(pool.routes)
                .as("swapped")
                .allMatch(route -> pool.newest(route.cell()).generation() > 0);
    }

    /** The swap needs all four members that are left, and only a member drives. */
    @Test
    void itIsMendedThoughNoMemberReachesAllTheOthers() {
        var pool = new Pool(1, 24, 12, 3, 1);
        cutTwoLinks(pool);
        boolean mended = getsASeatWithin(pool, wipeTheLastThreeDrivers(pool), 5 * SECOND);
        assertThat(mended).isTrue();
    }

    /** With the votes of the wiped members the write was decided, and may have been confirmed. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void alsoIfAClientsWriteMustBeFinishedFirst(int seed) {
        var pool = new Pool(seed, 24, 12, 3, 1);
        leaveVotes(pool, drivers(pool).subList(3, 7), Transaction.put("s0", 1, Bytes.utf8("k"), Bytes.utf8("v")));
        cutTwoLinks(pool);

        assertThat(getsASeatWithin(pool, wipeTheLastThreeDrivers(pool), 5 * SECOND))
                .as("mended")
                .isTrue();
        assertThat(pool.newest(pool.routes.get(0).cell()).keys().sizeBytes()).isPositive();
    }

    @Test
    void aVoteThatTheMembersVetoDoesNotStopTheSwap() {
        var pool = new Pool(1, 24, 12, 3, 1);
        leaveVotes(pool, drivers(pool).subList(3, 4), new Action.Attach("s0", 1, "s5"));
        pool.change(new RosterChange().barServer("s5", true));
        pool.clock.runFor(2 * SECOND);

        assertThat(getsASeatWithin(pool, wipeTheLastThreeDrivers(pool), 5 * SECOND))
                .as("mended")
                .isTrue();
    }

    private static void leaveVotes(Pool pool, List<Integer> voters, Action action) {
        CellState state = pool.newest(pool.routes.get(0).cell());
        var vote = new Vote(new Ballot(2, 2), new Batch(List.of(new Command(7, 1, action))));
        for (int voter : voters) {
            pool.ask(voter, Consensus.ACCEPT, new Accept(state.cell(), state.slot() + 1, vote, null));
        }
    }

    private static void cutTwoLinks(Pool pool) {
        List<Integer> line = drivers(pool);
        for (List<Integer> pair : List.of(line.subList(0, 2), line.subList(2, 4))) {
            pool.network.cut(pair.get(0)::equals, pair.get(1)::equals);
        }
    }

    private static Pool withAFarMember(int seed) {
        var pool = new Pool(seed, 24, 12, 3, 300);
        pool.network.distance(drivers(pool).get(3), 200 * MS);
        pool.clock.runFor(10 * SECOND);
        return pool;
    }

    private static Membership sameSeats(CellState state) {
        return new Membership(state.generation() + 1, state.membership().seats());
    }

    /** They cannot refill their seats, which would hide a swap that is held up. */
    private static CellState wipeTheLastThreeDrivers(Pool pool) {
        pool.network.cutMethod(MethodCode.REFILL_CLAIM.code);
        drivers(pool).subList(Seat.MAJORITY, Seat.PER_CELL).forEach(pool::startEmpty);
        return pool.newest(pool.routes.get(0).cell());
    }

    private static boolean getsASeatWithin(Pool pool, CellState before, long limitNs) {
        pool.clock.runFor(limitNs);
        return !pool.newest(before.cell())
                .membership()
                .seats()
                .equals(before.membership().seats());
    }

    private static List<Integer> drivers(Pool pool) {
        return pool.drivers(0);
    }
}
