package dev.tidepool.health;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.roster.SimCluster;
import dev.tidepool.roster.SimCluster.Member;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Seeds;
import dev.tidepool.testing.Slow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A random third of 72 nodes is cut off. */
@Slow
class RaggedCutTest {
    /** About one seed in 35 shows the bug, so it seeks one, whatever the random draws are. */
    @Test
    void theSmallSideGivesUpNoLivingNode() {
        var givenUp = new HashSet<Integer>();
        for (long seed = 0; seed < 400 && givenUp.isEmpty(); seed++) {
            cut(seed, givenUp);
        }
        KnownBug.expect(
                "ragged-cut-outlasts-the-hold",
                "nodes given up",
                () -> assertThat(givenUp).as("nodes given up").isEmpty());
    }

    private static void cut(long seed, Set<Integer> givenUp) {
        SimCluster cluster = new SimCluster(seed, 72, 12, 3).founded(0, 0);
        var shuffled = new ArrayList<>(cluster.running());
        Collections.shuffle(shuffled, new Random(Seeds.shifted(seed)));
        List<Member> minority = shuffled.subList(0, 24);
        List<Integer> ids = minority.stream().map(Member::id).toList();
        for (Member node : minority) {
            node.health().onChange(other -> {
                if (node.health().state(other) == NodeState.DOWN && !ids.contains(other)) {
                    givenUp.add(other);
                }
            });
        }
        cluster.network.isolate(ids::contains);
        cluster.clock.runFor(30 * SECOND);
        assertThat(givenUp).as("a quarter of the large side").hasSizeLessThanOrEqualTo(12);
        assertThat(minority)
                .as("the mistake has ended")
                .allMatch(node -> node.health().cutOff());
    }
}
