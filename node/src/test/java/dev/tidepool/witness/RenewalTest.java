package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Standing;
import dev.tidepool.driver.Outcome;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.store.Trust;
import dev.tidepool.testing.Medium;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How rebooted seats come to count in full again. */
class RenewalTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Bytes VALUE = Bytes.utf8("confirmed");

    @Test
    @Medium
    void cellsWithFourMembersWaitForAVouchAndDoNotHoldUpTheRenewalOfOthers() {
        var pool = new Pool(6, 12, 6, 1, 12_000);
        List<Integer> missing = pool.members(0).subList(0, 3);
        pool.answer(0, Transaction.cas(KEY, Bytes.EMPTY, VALUE));
        long others = pool.routes.stream()
                .filter(route -> !route.location().nodes().containsAll(missing))
                .count();
        all(pool).forEach(pool::losePower);
        all(pool).stream().filter(node -> !missing.contains(node)).forEach(pool::start);
        missing.forEach(pool::startEmpty);
        pool.clock.runFor(5 * SECOND);
        assertThat(pool.wholeCells()).isGreaterThanOrEqualTo(others);
        assertThat(pool.run(0, Transaction.READ)).isInstanceOf(Outcome.NotApplied.class);

        pool.running.keySet().forEach(node -> trust(pool, node).vouch());
        pool.becomesWholeWithin(15 * SECOND);
        assertThat(pool.answer(0, Transaction.get(KEY)).result().values()).containsExactly(VALUE);
    }

    /** A vouch says that the disk is the latest, and nothing about promises that were never synced. */
    @Test
    void aCopyThatIsVouchedForIsIntactButNotCurrent() {
        var pool = new Pool(9, 7, 7, 1, 1);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(SECOND);
        Seat seat = pool.newest(pool.routes.get(0).cell()).membership().seatOf(pool.id(1));
        pool.losePowerOutOfTouch(all(pool));
        all(pool).forEach(node -> pool.start(node, true));
        pool.clock.runFor(SECOND);
        assertThat(pool.run(0, Transaction.READ)).isInstanceOf(Outcome.NotApplied.class);

        all(pool).forEach(node -> trust(pool, node).vouch());
        assertThat(trust(pool, seat.node()).standing(seat.incarnation(), seat.serial()))
                .isEqualTo(Standing.INTACT);
        pool.answer(0, Transaction.READ);
    }

    private static Trust trust(Pool pool, int node) {
        return pool.at(node).node().replicas().trust();
    }

    private static List<Integer> all(Pool pool) {
        return pool.infos.stream().map(NodeInfo::id).toList();
    }
}
