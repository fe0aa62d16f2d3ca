package dev.tidepool.health;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.roster.SimCluster;
import dev.tidepool.roster.SimCluster.Member;
import dev.tidepool.testing.Medium;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Three of twelve nodes die together, each in a rack of its own. */
@Medium
class DeathsAtOnceTest {
    private static final long DETECTION_NS = 3_500 * MS;

    @Test
    void allAreGivenUpAsSoonAsOneWouldBe() {
        long late = LongStream.range(0, 100)
                .filter(seed -> nsUntilGivenUp(seed) > DETECTION_NS)
                .count();
        assertThat(late).as("seeds with a late verdict").isZero();
    }

    private static long nsUntilGivenUp(long seed) {
        SimCluster cluster = new SimCluster(seed, 12, 12, 1).founded(0, 0);
        cluster.clock.runFor(10 * SECOND);
        List<Member> dead = List.of(cluster.node(2), cluster.node(5), cluster.node(8));
        dead.forEach(cluster::kill);
        long spentNs = cluster.timeUntilAll(
                node -> dead.stream().allMatch(each -> node.health().state(each.id()) == NodeState.DOWN), 10 * SECOND);
        assertThat(spentNs).isNotNegative();
        return spentNs;
    }
}
