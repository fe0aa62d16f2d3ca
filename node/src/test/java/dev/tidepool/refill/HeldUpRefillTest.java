package dev.tidepool.refill;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.Pool;
import dev.tidepool.repair.batch.SeatChange;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.testing.Medium;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut has interrupted a move of a cell's last member. The cores are so full that only a refill's requests are served. */
@Medium
class HeldUpRefillTest {
    private static final Bytes KEY = Bytes.utf8("key");

    private final Pool pool = new Pool(1, 8, 8, 1, 1);
    private final List<Integer> members = pool.members(0);
    private final long cell = pool.routes.get(0).cell();
    private final List<Seat> moved = new ArrayList<>();
    private CellState before;
    private int newcomer;

    @BeforeEach
    void offerASeat() {
        pool.answer(0, Transaction.put("s0", 1, KEY, KEY));
        pool.clock.runFor(SECOND);
        pool.network.cutMethod(MethodCode.REPAIR_STEPS.code);
        before = pool.newest(cell);
        newcomer = pool.running.keySet().stream()
                .filter(node -> !members.contains(node))
                .findFirst()
                .orElseThrow();
        moved.addAll(before.membership().seats());
        moved.set(6, pool.offer(newcomer, new Offer(List.of(), List.of(before))));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 6})
    void itFinishesAMoveThatMayBeDecided(int voters) {
        pool.leaveHalfVotedAt(members.subList(1, 1 + voters), moved);

        wipeAndAwaitItsSeat(members.subList(0, 1));

        assertThat(pool.members(0)).contains(newcomer);
    }

    @Test
    void soDoTwoWipedMembersAtOnce() {
        pool.leaveHalfVotedAt(members.subList(2, 5), moved);

        wipeAndAwaitItsSeat(members.subList(0, 2));
    }

    /** The move would cost the cell a seat, and its voters would hold up the next refill. */
    @Test
    void itGoesRoundAMoveThatCannotBeDecided() {
        pool.leaveHalfVotedAt(members.subList(1, 3), moved);
        pool.startEmpty(newcomer);
        members.subList(3, 7).forEach(node -> pool.network.distance(node, SECOND / 50));

        wipeAndAwaitItsSeat(members.subList(0, 1));

        assertThat(pool.members(0)).isEqualTo(members);
        assertThat(pool.at(members.get(1)).node().replicas().slot(cell)).isGreaterThan(before.slot());
    }

    /** Too few list the cell in either generation. */
    @Test
    void itTellsTheMembersThatMissedTheMove() {
        pool.leaveHalfVotedAt(members.subList(0, 4), moved);
        CellState after = SeatChange.valueFor(new Membership(before.generation() + 1, moved))
                .applyTo(before);
        members.subList(1, 4).forEach(node -> pool.ask(node, Consensus.INSTALL, new Install(List.of(after))));
        members.subList(6, 7).forEach(pool::kill);

        wipeAndAwaitItsSeat(members.subList(0, 1));
    }

    private void wipeAndAwaitItsSeat(List<Integer> nodes) {
        List.of(MethodCode.QUERY, MethodCode.ACCEPT, MethodCode.INSTALL, MethodCode.WITNESS_SYNC)
                .forEach(method -> pool.network.cutMethod(method.code));

        nodes.forEach(pool::startEmpty);

        pool.within(6 * SECOND, () -> nodes.stream().allMatch(this::holdsItsSeat));
        pool.clock.runFor(SECOND);
        pool.network.heal();
        assertThat(pool.answer(0, Transaction.get(KEY)).result().values()).containsExactly(KEY);
    }

    private boolean holdsItsSeat(int node) {
        Replicas replicas = pool.at(node).node().replicas();
        ReplicaRow row = replicas.row(cell);
        return row != null && replicas.standing(row).isProven();
    }
}
