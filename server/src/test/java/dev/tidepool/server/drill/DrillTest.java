package dev.tidepool.server.drill;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DrillTest {
    @Test
    void reachesFailoversAndRepair() {
        Drill.Score score = Drill.play();

        assertThat(score.promotesAnswered()).isEqualTo(12);
        assertThat(score.seatsSwapped()).isPositive();
    }
}
