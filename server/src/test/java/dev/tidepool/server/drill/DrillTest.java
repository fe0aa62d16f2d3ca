package dev.tidepool.server.drill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.client.rehearsal.Rehearsal;
import dev.tidepool.driver.Submitter;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DrillTest {
    @Test
    void reachesFailoversAndRepair() {
        Drill.Score score = Drill.play(Breaks.forCompiler());

        assertThat(score.granted()).as("promotes and attaches").isEqualTo(2 * (Drill.VOLUMES + Drill.TWICE_FAILED));
        assertThat(score.refused()).as("deposed copies").isEqualTo(Drill.VOLUMES);
        assertThat(score.seatsSwapped()).isPositive();
        if (Submitter.THROUGH_LEADERS) {
            assertThat(score.inOnePhase()).isGreaterThan(Drill.VOLUMES);
        } else {
            assertThat(score.doubted()).isPositive();
        }
    }

    @Test
    void realMembersAnswerTheWholeRehearsal() {
        var ended = new CompletableFuture<Void>();
        Rehearsal.perform(16, WarmUp.responders(), ended);

        assertThat(ended).isCompleted();
    }
}
