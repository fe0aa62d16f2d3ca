package dev.tidepool.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterView;
import dev.tidepool.volumes.Volumes;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EnforcementTest {
    private final Pool pool = new Pool(1, 30, 6, 1, 60);
    private final RosterView roster = pool.at(pool.id(0)).node().roster().view();

    @Test
    void aDeadRackDoesNotStandInTheWay() {
        List<Integer> rack = pool.idsIn(1);
        assertThat(rack).hasSize(5);
        rack.forEach(pool::kill);
        assertThat(holdsWithout(rack)).isTrue();
    }

    @Test
    void fourUnawareMembersOfOneCellDoWhetherOrNotTheyAnswerNow() {
        List<Integer> four = pool.members(0).subList(0, 4);
        assertThat(holdsWithout(four.subList(0, 3))).isTrue();
        assertThat(holdsWithout(four)).isFalse();
        pool.network.isolate(four::contains);
        assertThat(holdsWithout(four)).isFalse();
    }

    private boolean holdsWithout(List<Integer> unaware) {
        var volumes = new Volumes(pool.client, new ShardMap(roster, null));
        return pool.<Boolean>await(
                done -> Enforcement.holds(pool.client, volumes, roster.nodes(), Set.copyOf(unaware), done));
    }
}
