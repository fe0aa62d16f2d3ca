package dev.tidepool.recovery;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import java.util.ArrayList;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StopTurnTest {
    private final Pool pool = new Pool(1, 8, 8, 1, 1);
    private final RosterView roster =
            pool.at(pool.members(0).get(1)).node().roster().view();
    private final StopTurn first = new StopTurn(pool.client, roster, 1, "first");
    private final StopTurn second = new StopTurn(pool.client, roster, 2, "second");

    @Test
    void ofTwoAtOneMomentAtLeastOneSeesTheOther() {
        var answers = new ArrayList<StopTurn.Answer>();
        first.take(Set.of(pool.id(0), pool.id(1)), answers::add);
        second.take(Set.of(pool.id(2), pool.id(3)), answers::add);
        pool.clock.runFor(5 * SECOND);
        assertThat(answers).hasSize(2).anyMatch(answer -> answer.rival().isPresent());
    }

    @Test
    void aStepHoldsItsNodeUntilThatHasRestarted() {
        assertThat(take(first, pool.id(0)).rival()).isEmpty();
        assertThat(take(second, pool.id(1)).rival()).contains("a rollout is taking a step: first");
        pool.kill(pool.id(0));
        assertThat(take(second, pool.id(1)).unheard()).containsExactly(pool.id(0));
        pool.start(pool.id(0));
        assertThat(take(second, pool.id(1)).rival()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDrainMovesNoSeatToANodeThatIsAboutToStop(boolean rolloutIsKilled) {
        int spare = roster.nodeIds().stream()
                .filter(node -> !pool.members(0).contains(node))
                .findFirst()
                .orElseThrow();
        take(first, spare);
        String drained =
                Objects.requireNonNull(roster.node(pool.members(0).get(0))).name();
        pool.change(new RosterChange().setRole(drained, NodeRole.DRAINING));
        pool.clock.runFor(60 * SECOND);
        assertThat(pool.members(0)).doesNotContain(spare);

        if (rolloutIsKilled) {
            pool.clock.runFor(Turnstile.STOP_EXPECTED_NS - 60 * SECOND);
        } else {
            first.leave(Set.of(spare), () -> {});
        }
        pool.within(90 * SECOND, () -> pool.members(0).contains(spare));
    }

    private StopTurn.Answer take(StopTurn turn, int node) {
        return pool.await(done -> turn.take(Set.of(node), done));
    }
}
