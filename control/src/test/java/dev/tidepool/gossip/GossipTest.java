package dev.tidepool.gossip;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.roster.SimCluster;
import org.junit.jupiter.api.Test;

class GossipTest {
    private static final int NODES = 480;
    private static final int CHANGES = 40;

    private final SimCluster cluster = new SimCluster(1, NODES, 12, 3).founded(0, CHANGES);

    @Test
    void newsThatTricklesInIsPassedOnInAFewBatches() {
        long before = messagesSent();
        trickle();
        assertThat(cluster.timeUntilAlike(SECOND)).isNotNegative();
        assertThat((messagesSent() - before) / NODES).isLessThan(100);
    }

    @Test
    void theFirstNewsAfterABurstIsQuickAgain() {
        trickle();
        cluster.clock.runFor(SECOND);
        cluster.node(0).roster().publishShard(0, cluster.location(0, 2));
        assertThat(cluster.timeUntilAlike(150 * MS)).isPositive();
    }

    /** As the diagnoses on a rack do. */
    private void trickle() {
        for (int shard = 0; shard < CHANGES; shard++) {
            cluster.node(shard).roster().publishShard(shard, cluster.location(shard, 1));
            cluster.clock.runFor(20 * MS);
        }
    }

    private long messagesSent() {
        return cluster.running().stream()
                .mapToLong(node -> node.host().messagesSent())
                .sum();
    }
}
