package dev.tidepool.clock;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.testing.MemoryStore;
import dev.tidepool.testing.SimScheduler;
import org.junit.jupiter.api.Test;

class ExpiryClockTest {
    private static final long START = 1_800_000_000;
    private static final long YEAR = 365 * 86_400;

    private final SimScheduler scheduler = new SimScheduler();
    private long offsetSeconds;
    private final MemoryStore store = new MemoryStore(1);
    private final ExpiryClock clock = new ExpiryClock(
            scheduler,
            () -> offsetSeconds == 0 ? 0 : offsetSeconds * 1_000_000 + scheduler.nowNs() / 1_000,
            () -> (START - YEAR) * 1_000_000,
            store);

    @Test
    void aNodeThatHearsNobodyGoesByItsOwnClockButNeverBehindWhatItKnew() {
        assertThat(clock.getAsLong()).isEqualTo(START - YEAR);
        offsetAfter(START, 5 * SECOND);

        assertThat(new ExpiryClock(scheduler, () -> 0, () -> 0, store).getAsLong())
                .isGreaterThanOrEqualTo(START - 1);
        assertThat(new ExpiryClock(scheduler, () -> 0, () -> (START + YEAR) * 1_000_000, store).getAsLong())
                .isEqualTo(START + YEAR);
    }

    @Test
    void followsAJumpAheadOnlyOnceItHasLastedAndAJumpBackAtOnce() {
        scheduler.runFor(5 * SECOND);

        assertThat(offsetAfter(START, 2 * ExpiryClock.DOUBT_NS)).isBetween(START - 1, START);
        assertThat(offsetAfter(START + YEAR, ExpiryClock.DOUBT_NS - 5 * SECOND)).isBetween(START - 1, START);
        assertThat(offsetAfter(START, 2 * SECOND)).isBetween(START - 1, START);
        assertThat(offsetAfter(START + YEAR, 60 * SECOND)).isBetween(START - 1, START);
        assertThat(offsetAfter(START + YEAR, ExpiryClock.DOUBT_NS)).isBetween(START + YEAR - 1, START + YEAR);
        assertThat(offsetAfter(START, 2 * SECOND)).isBetween(START - 1, START);
    }

    private long offsetAfter(long toldSeconds, long forNs) {
        offsetSeconds = toldSeconds;
        scheduler.runFor(forNs);
        return clock.getAsLong() - scheduler.nowNs() / SECOND;
    }
}
