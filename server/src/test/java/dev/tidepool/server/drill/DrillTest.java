package dev.tidepool.server.drill;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DrillTest {
    @Test
    void reachesFailoversAndRepair() {
        Drill.Score score = Drill.play(Breaks.forCompiler());

        assertThat(score.granted()).as("promotes and attaches").isEqualTo(2 * (Drill.VOLUMES + Drill.TWICE_FAILED));
        assertThat(score.refused()).as("deposed copies").isEqualTo(Drill.VOLUMES);
        assertThat(score.seatsSwapped()).isPositive();
        assertThat(score.inOnePhase()).isGreaterThan(Drill.VOLUMES);
    }
}
