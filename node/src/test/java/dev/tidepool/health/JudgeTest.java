package dev.tidepool.health;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterView;
import org.junit.jupiter.api.Test;

class JudgeTest {
    @Test
    void aDeathIsNotHeldAgainForASlowerObserverThatHasMetTheNext() {
        var pool = new Pool(1, 12, 6, 3, 0);
        RosterView roster = pool.at(pool.id(0)).node().roster().view();
        var judge = new Judge(roster, pool.clock, new HealthSettings(600 * SECOND, 60 * SECOND), node -> {});
        judge.use(new Ring(roster.nodes()));
        judge.heard(pool.id(1), Diagnosis.SILENT, false);
        judge.review();

        judge.heard(pool.id(1), Diagnosis.SILENT_WITH_OTHERS, false);
        judge.heard(pool.id(2), Diagnosis.SILENT_WITH_OTHERS, false);
        judge.review();

        assertThat(judge.state(pool.id(1))).isEqualTo(NodeState.DOWN);
        assertThat(judge.state(pool.id(2))).isEqualTo(NodeState.HELD);
    }
}
