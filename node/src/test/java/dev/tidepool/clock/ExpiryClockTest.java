package dev.tidepool.clock;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.MemoryStore;
import dev.tidepool.testing.SimScheduler;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ExpiryClockTest {
    private static final long START = 1_800_000_000;
    private static final long DAY = 86_400;
    private static final long YEAR = 365 * DAY;

    private final SimScheduler scheduler = new SimScheduler();
    private long offsetSeconds;
    private Set<Integer> keyIds = Set.of(1);
    private final MemoryStore store = new MemoryStore(1);
    private final ExpiryClock clock = new ExpiryClock(
            scheduler,
            () -> offsetSeconds == 0 ? 0 : offsetSeconds * 1_000_000 + scheduler.nowNs() / 1_000,
            () -> (START - YEAR) * 1_000_000,
            () -> keyIds,
            store);

    @Test
    void aNodeThatHearsNobodyGoesByItsOwnClockButNeverBehindWhatItKnew() {
        assertThat(clock.nowSeconds()).isEqualTo(START - YEAR);
        offsetAfter(START, 5 * SECOND);

        assertThat(new ExpiryClock(scheduler, () -> 0, () -> 0, () -> keyIds, store).nowSeconds())
                .isGreaterThanOrEqualTo(START - 1);
        assertThat(new ExpiryClock(scheduler, () -> 0, () -> (START + YEAR) * 1_000_000, () -> keyIds, store)
                        .nowSeconds())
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

    @Test
    void andLikewiseAJumpThatCameWhileTheNodesWereOff() {
        offsetAfter(START, 5 * SECOND);
        long jumpedUs = (START + YEAR) * 1_000_000;

        var restarted = new ExpiryClock(scheduler, () -> jumpedUs, () -> jumpedUs, () -> keyIds, store);

        KnownBug.expect(
                "jump-while-off-counts-at-once",
                "expired at once",
                () -> assertThat(restarted.hasPassed(START + DAY))
                        .as("expired at once")
                        .isFalse());
    }

    @Test
    void whatHasExpiredStaysSoIfTheClocksAreSetBackAlsoAfterARestart() {
        offsetAfter(START, 3 * DAY * SECOND);
        offsetAfter(START - YEAR, DAY * SECOND);

        var restarted = new ExpiryClock(scheduler, () -> (START - YEAR) * 1_000_000, () -> 0, () -> keyIds, store);
        for (ExpiryClock each : List.of(clock, restarted)) {
            assertThat(each.hasPassed(START + DAY)).isTrue();
            assertThat(each.hasPassed(START + 3 * DAY + DAY / 2))
                    .as("it ran out meanwhile")
                    .isTrue();
            assertThat(each.hasPassed(START + 5 * DAY)).isFalse();
        }
    }

    /** The node sees what it would if its clocks had been fast from the start. */
    @Test
    void whatHasExpiredStaysSoForMoreThanAWeekOfSlowClocks() {
        offsetAfter(START, 3 * DAY * SECOND);
        offsetAfter(START - YEAR, 6 * DAY * SECOND);
        assertThat(clock.hasPassed(START + DAY)).isTrue();

        offsetAfter(START - YEAR, 2 * DAY * SECOND);
        keyIds = Set.of(1, 2);
        offsetAfter(START - 2 * YEAR, 8 * DAY * SECOND);

        var restarted = new ExpiryClock(scheduler, () -> 0, () -> 0, () -> keyIds, store);
        for (ExpiryClock each : List.of(clock, restarted)) {
            assertThat(each.hasPassed(START + DAY)).isTrue();
            assertThat(each.hasPassed(START - YEAR + 11 * DAY))
                    .as("it ran out between the two changes")
                    .isTrue();
        }
    }

    @Test
    void whatAJumpAheadHasEndedWorksAgainOnceItIsUndone() {
        offsetAfter(START, DAY * SECOND);
        offsetAfter(START + YEAR, DAY * SECOND);
        assertThat(clock.hasPassed(START + 3 * DAY)).isTrue();

        offsetAfter(START, 2 * SECOND);
        assertThat(clock.hasPassed(START + 3 * DAY)).isFalse();
        assertThat(clock.hasPassed(START + DAY)).isTrue();
    }

    @Test
    void clocksThatWereFastFromTheStartLockNobodyOutOnceTheyAreRight() {
        offsetAfter(START + YEAR, DAY * SECOND);
        offsetAfter(START, 2 * SECOND);
        assertThat(clock.hasPassed(START + 90 * DAY)).isFalse();

        offsetAfter(START, 8 * DAY * SECOND);
        long goneBy = START + YEAR + DAY / 2;
        long renewedUntil = clock.firstToCome(goneBy);
        assertThat(renewedUntil).isBetween(goneBy + DAY, goneBy + 8 * DAY);
        assertThat(clock.hasPassed(renewedUntil)).isFalse();

        keyIds = Set.of(2);
        scheduler.runFor(2 * SECOND);
        assertThat(clock.hasPassed(goneBy)).as("a new key starts afresh").isFalse();
    }

    private long offsetAfter(long toldSeconds, long forNs) {
        offsetSeconds = toldSeconds;
        scheduler.runFor(forNs);
        return clock.nowSeconds() - scheduler.nowNs() / SECOND;
    }
}
