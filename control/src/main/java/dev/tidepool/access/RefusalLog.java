package dev.tidepool.access;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Denial;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts refused callers. It has no timer: old minutes are dropped when it is used. */
public final class RefusalLog {
    public static final int RECENT_MINUTES = 5;

    private static final long MINUTE_NS = 60 * Scheduler.SECOND;

    private final Scheduler scheduler;
    private final Map<Denial, Long> sinceStart = new EnumMap<>(Denial.class);
    private final TreeMap<Long, Long> byMinute = new TreeMap<>();
    private Supplier<String> last = () -> "";

    RefusalLog(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** {@code who} is asked only if somebody wants to know. */
    public void add(Denial why, long requests, Supplier<String> who) {
        sinceStart.merge(why, requests, Long::sum);
        // A member's doubt is part of catching up, and no sign that anybody is shut out.
        if (why != Denial.UNPROVEN) {
            dropOld();
            byMinute.merge(minute(), requests, Long::sum);
            last = () -> who.get() + ", as " + why.because();
        }
    }

    public Map<Denial, Long> sinceStart() {
        return new EnumMap<>(sinceStart);
    }

    /** Null if there were none. */
    public @Nullable Long recent() {
        dropOld();
        return byMinute.values().stream().reduce(Long::sum).orElse(null);
    }

    /** Whose credential or token was last refused and why, if that was recent. */
    public @Nullable String example() {
        return recent() == null ? null : last.get();
    }

    private void dropOld() {
        byMinute.headMap(minute() - RECENT_MINUTES, true).clear();
    }

    private long minute() {
        return Math.floorDiv(scheduler.nowNs(), MINUTE_NS);
    }
}
