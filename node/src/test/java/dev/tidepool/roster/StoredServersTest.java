package dev.tidepool.roster;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import org.junit.jupiter.api.Test;

class StoredServersTest {
    @Test
    void aRestartedNodeKnowsWhichServersAreRemovedBeforeItHearsFromAnyone() {
        var pool = new Pool(1, 7, 7, 1, 1);
        pool.change(new RosterChange().removeServer("s3"));
        pool.clock.runFor(5 * SECOND);
        pool.kill(pool.id(0));
        pool.start(pool.id(0));

        RosterView view = pool.at(pool.id(0)).node().roster().view();
        assertThat(view.removed("s3")).isTrue();
        assertThat(view.removed("s2")).isFalse();
        assertThat(view.server("s2")).isNotNull();
    }
}
