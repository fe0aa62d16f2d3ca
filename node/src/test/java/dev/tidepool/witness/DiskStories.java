package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Standing;
import dev.tidepool.driver.Outcome;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.wire.Bytes;
import dev.tidepool.witness.DiskCheck.Finding;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What the stories of power cuts and of restored disks share. A restore here is one of a disk's blocks. */
abstract class DiskStories {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Bytes VALUE = Bytes.utf8("confirmed");

    final Map<Integer, Map<String, byte[]>> images = new HashMap<>();
    Pool pool;

    /** Returns how many rebooted members a cell then needs. */
    int setStandingVouch(boolean given) {
        pool.change(StandingVouch.change(given));
        pool.clock.runFor(2 * SECOND);
        return given ? Seat.MAJORITY : Seat.MAJORITY + 1;
    }

    void stopRepair() {
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(SECOND);
    }

    boolean commits(int volume) {
        return pool.run(volume, Transaction.READ) instanceof Outcome.Answered;
    }

    Standing standingOfSeat(int node) {
        Seat seat = pool.newest(pool.routes.get(0).cell()).membership().seatOf(node);
        Replicas replicas = pool.at(node).node().replicas();
        CellState own = replicas.state(pool.routes.get(0).cell());
        Seat held = own != null && own.isAnchored() ? replicas.fills().in(own).asHeld(seat) : seat;
        return replicas.trust().standing(held.incarnation(), held.serial());
    }

    void image(List<Integer> nodes) {
        nodes.forEach(node -> images.put(node, pool.storage(node).disk().snapshot()));
    }

    void restore(List<Integer> nodes, boolean fromFiles) {
        nodes.forEach(pool::losePower);
        nodes.forEach(node -> pool.storage(node).disk().restore(images.get(node)));
        nodes.forEach(node -> pool.start(node, fromFiles));
    }

    void writeOnlyTo(List<Integer> holders) {
        pool.network.cut(node -> node < 0, node -> !holders.contains(node));
        write(0);
        pool.clock.runFor(10 * MS);
        pool.network.heal();
    }

    void write(int volume) {
        pool.answer(volume, Transaction.cas(KEY, Bytes.EMPTY, VALUE));
    }

    void assertWritten(int volume) {
        assertThat(pool.answer(volume, Transaction.get(KEY)).result().values()).containsExactly(VALUE);
    }

    void assertNeverStaleFor(long durationNs) {
        for (long endNs = pool.clock.nowNs() + durationNs; pool.clock.nowNs() < endNs; pool.clock.runFor(100 * MS)) {
            if (pool.run(0, Transaction.get(KEY)) instanceof Outcome.Answered answered) {
                assertThat(answered.result().values()).containsExactly(VALUE);
            }
        }
    }

    Finding finding(int node) {
        return pool.at(node).node().diskCheck().finding();
    }

    List<Integer> all() {
        return IntStream.range(0, pool.infos.size()).mapToObj(pool::id).toList();
    }

    List<Integer> zone(String name) {
        return pool.infos.stream()
                .filter(node -> node.site().zone().equals(name))
                .map(NodeInfo::id)
                .toList();
    }
}
