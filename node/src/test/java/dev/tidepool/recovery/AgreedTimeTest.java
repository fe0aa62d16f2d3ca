package dev.tidepool.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AgreedTimeTest {
    private static final long NOW = 1_800_000_000_000_000L;
    private static final long HOUR = 3_600_000_000L;

    @Test
    void aMinorityOfWrongClocksChangesNothing() {
        assertThat(AgreedTime.of(List.of(0L, 0L, 0L, NOW, NOW + 1, NOW + 2, NOW + 3)))
                .hasValue(NOW);
        assertThat(AgreedTime.of(List.of(NOW, NOW, NOW, NOW, 2 * NOW, 2 * NOW, 2 * NOW)))
                .hasValue(NOW);
    }

    @Test
    void tooFewClocksOrScatteredOnesGiveNoTime() {
        assertThat(AgreedTime.of(List.of())).isEmpty();
        assertThat(AgreedTime.of(List.of(NOW, NOW, NOW))).isEmpty();
        assertThat(AgreedTime.of(List.of(0L, 0L, NOW, NOW, NOW, NOW + HOUR, NOW + HOUR)))
                .isEmpty();
        assertThat(AgreedTime.of(List.of(0L, 0L, 0L, 0L, NOW, NOW, NOW, NOW))).isEmpty();
    }
}
