package dev.tidepool.recovery;

import dev.tidepool.cell.Seat;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;

/** The time of day as most nodes have it. New epochs are drawn from it, so no one wrong clock can decide them. */
public final class AgreedTime {
    /** Far more than any kept clock is off, and far less than lies between two disasters. */
    public static final int TOLERANCE_SECONDS = 60;

    public static final long TOLERANCE_US = TOLERANCE_SECONDS * 1_000_000L;

    private AgreedTime() {}

    /** The median, if more than half of the clocks, and at least 4, are near it. */
    public static OptionalLong of(Collection<Long> clocksUs) {
        List<Long> sorted = clocksUs.stream().sorted().toList();
        if (sorted.isEmpty()) {
            return OptionalLong.empty();
        }
        long medianUs = sorted.get(sorted.size() / 2);
        long near = sorted.stream()
                .filter(clockUs -> Math.abs(clockUs - medianUs) <= TOLERANCE_US)
                .count();
        return near >= Seat.MAJORITY && 2 * near > sorted.size() ? OptionalLong.of(medianUs) : OptionalLong.empty();
    }
}
