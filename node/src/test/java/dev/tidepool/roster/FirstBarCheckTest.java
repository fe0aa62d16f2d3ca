package dev.tidepool.roster;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import dev.tidepool.testing.Medium;
import java.util.List;
import org.junit.jupiter.api.Test;

@Medium
class FirstBarCheckTest {
    @Test
    void allNodesCheckSoonAfterAPowerCut() {
        assertThat(timeToCheckNs(90, 0)).isLessThanOrEqualTo(5 * SECOND);
    }

    @Test
    void andDoSoThoughTheFirstInTheRosterStayOff() {
        assertThat(timeToCheckNs(90, 30)).isLessThanOrEqualTo(45 * SECOND);
    }

    @Test
    void theSmallestClusterChecksWithANodeDead() {
        assertThat(timeToCheckNs(7, 1)).isLessThanOrEqualTo(5 * SECOND);
    }

    private static long timeToCheckNs(int nodes, int off) {
        var pool = new Pool(1, nodes, 6, 1, 0);
        List<Integer> all = pool.running.keySet().stream().sorted().toList();
        all.forEach(pool::losePower);
        List<Integer> back = all.subList(off, all.size());
        back.forEach(pool::start);
        long beganNs = pool.clock.nowNs();
        pool.within(
                120 * SECOND,
                () -> back.stream()
                        .allMatch(
                                node -> pool.at(node).node().roster().barCheck().hasChecked()));
        return pool.clock.nowNs() - beganNs;
    }
}
