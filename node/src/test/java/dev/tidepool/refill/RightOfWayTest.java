package dev.tidepool.refill;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.gossip.Pull;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.store.Table;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimCore;
import dev.tidepool.topology.NodeInfo;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve nodes whose disks are wiped in a row. */
@Medium
class RightOfWayTest {
    private static final int NODES = 12;
    private static final int VOLUMES = 600;

    private Pool pool = new Pool(1, NODES, 4, 1, VOLUMES);
    private final SplittableRandom random = new SplittableRandom(1);
    private final SimCore core = new SimCore(pool.clock, MS / 100);

    /** Another program takes two thirds of it, 16 ms at a time. */
    private void crowdTheCore() {
        pool.running.values().forEach(node -> node.host().runOn(core));
        takeTheCore();
        pool.clock.runFor(10 * SECOND);
    }

    private void takeTheCore() {
        core.hear(800_000, () -> {});
        pool.clock.after(16 * MS + random.nextLong(16 * MS), this::takeTheCore);
    }

    private void wipeOnTheCore(int index, long thenNs) {
        pool.startEmpty(pool.id(index));
        pool.at(pool.id(index)).host().runOn(core);
        pool.clock.runFor(thenNs);
    }

    private boolean anyBatchesClients() {
        return pool.running.values().stream()
                .anyMatch(each -> each.node().dispatcher().maySpareCore());
    }

    @Test
    void withFreeCoresNoClientWaitsForRefills() {
        pool.startEmpty(pool.id(4));
        pool.startEmpty(pool.id(5));
        assertThat(pool.clock.runUntil(this::anyBatchesClients, 10 * SECOND)).isFalse();
    }

    @Test
    void clientsWaitOnlyFromTheSecondWipe() {
        crowdTheCore();
        wipeOnTheCore(4, 2 * SECOND);
        assertThat(anyBatchesClients()).isFalse();

        wipeOnTheCore(5, SECOND);

        assertThat(anyBatchesClients()).isTrue();
    }

    @Test
    void onABusyCoreSwapsWaitForTheLastWipeOfARow() {
        crowdTheCore();
        for (int index = 0; index < NODES; index++) {
            wipeOnTheCore(index, SECOND);
            assertThat(pool.run(index, Transaction.READ)).isInstanceOf(Outcome.Answered.class);
        }

        assertThat(pool.routes).allMatch(route -> pool.newest(route.cell()).generation() == 0);
        pool.becomesWholeWithin(90 * SECOND);
    }

    /** Its decision ends every fill, so after the fourth it would end the cell. */
    @Test
    void butAHalfVotedSwapDoesNot() {
        crowdTheCore();
        List<Integer> members = pool.members(0);
        wipeOnTheCore(indexOf(members.get(0)), 0);
        pool.leaveASwapHalfVotedAt(members.subList(4, 7));
        for (int member : members.subList(1, 4)) {
            pool.clock.runFor(3 * SECOND / 2);
            wipeOnTheCore(indexOf(member), 0);
        }
        pool.clock.runFor(3 * SECOND / 2);

        assertThat(pool.run(0, Transaction.READ)).isInstanceOf(Outcome.Answered.class);
        pool.becomesWholeWithin(90 * SECOND);
    }

    private int indexOf(int node) {
        return pool.infos.stream().map(NodeInfo::id).toList().indexOf(node);
    }

    @Test
    void aNodeThatIsWipedForEverKeepsNoDeadOneFromBeingReplaced() {
        crowdTheCore();
        int dead = pool.id(5);
        wipeOnTheCore(4, SECOND);
        pool.kill(dead);

        for (int wipes = 0; wipes < 30; wipes++) {
            wipeOnTheCore(4, SECOND);
        }

        assertThat(IntStream.range(0, VOLUMES))
                .noneMatch(volume -> pool.members(volume).contains(dead));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aFirstPullOfTheRosterThatFailsIsRepeatedAtOnce(int seed) {
        pool = new Pool(seed, NODES, 4, 1, 20);
        pool.network.cutMethod(MethodCode.ROSTER_COMPARE.code);
        pool.startEmpty(pool.id(6));
        pool.clock.runFor(Pull.COMPARE_TIMEOUT_NS - MS);

        pool.network.heal();

        pool.within(100 * MS, () -> pool.at(pool.id(6)).store().size(Table.FILLS) > 0);
    }
}
