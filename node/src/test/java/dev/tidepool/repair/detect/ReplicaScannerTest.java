package dev.tidepool.repair.detect;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.health.Pacer;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.Pool;
import dev.tidepool.repair.RepairSettings;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.rpc.WaveGauge;
import dev.tidepool.store.Table;
import dev.tidepool.testing.MemoryStore;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReplicaScannerTest {
    private static final int ROWS = 200_000;

    private final Pool pool = new Pool(1, 12, 6, 1, 1);

    @Test
    void aLargeNodesPassGivesWayToACrestAndThenGoesOn() {
        var node = pool.at(pool.id(0)).node();
        var store = new MemoryStore(1);
        byte[] empty = Replica.NOTHING.encode();
        for (int cell = 0; cell < ROWS; cell++) {
            store.put(Table.REPLICAS, Long.reverse(cell), empty);
        }
        var replicas = new Replicas(pool.id(0), store);
        var waves = new WaveGauge(pool.clock);
        var queue = new RepairQueue(pool.clock, RepairSettings.DEFAULT);
        var cluster = new ClusterViewTracker(node.roster(), node.health(), replicas, pool.clock);
        var standIn = new StandIn(pool.clock, node.health(), node.roster().view(), queue, late -> false);
        var pacer = new Pacer(pool.clock, new SplittableRandom(1), node.health().load(), waves);
        var selector = new TaskSelector(replicas, cluster, queue, standIn, pacer);

        var unused = new ReplicaScanner(replicas, store, pool.clock, cluster, pacer, selector);

        for (int ms = 0; ms < 500; ms++) {
            for (int i = 0; i < 50; i++) {
                waves.heardFailover();
            }
            pool.clock.runFor(MS);
        }
        // The pass queues each empty row that it meets.
        assertThat(queue.count(task -> task == RepairTask.RETIRE)).isBetween(2_500L, 4_000L);
        pool.clock.runFor(SECOND / 4);
        assertThat(queue.count(task -> task == RepairTask.RETIRE)).isGreaterThan(30_000);
    }
}
