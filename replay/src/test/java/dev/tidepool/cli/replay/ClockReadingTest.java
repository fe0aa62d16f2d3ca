package dev.tidepool.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class ClockReadingTest {
    @Test
    void theClockShowsZeroWhenTheNodesShowsTheStart() {
        var reading = ClockReading.between(1_000_000, 1_400_000, 7_000_000);
        assertThat(reading.clockFrom(Instant.ofEpochSecond(8)).originNs()).isEqualTo(1_001_200_000);
    }

    @Test
    void theErrorCoversBothRoundTripsAndTheDrift() {
        var before = ClockReading.between(0, 400_000, 5_000_200);
        assertThat(before.errorUntilUs(ClockReading.between(1_000_100_000, 1_000_300_000, 6_000_200)))
                .isEqualTo(202);
        assertThat(before.errorUntilUs(ClockReading.between(1_000_100_000, 1_000_300_000, 5_999_200)))
                .isEqualTo(1_102);
    }

    @Test
    void aThousandSharesAskTheClockNodeNoFasterThanTwoHundred() {
        assertThat(1_000.0 / ClockReading.pauseMs(1_000)).isLessThanOrEqualTo(200.0 / ClockReading.pauseMs(200));
    }
}
