package dev.tidepool.access;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Denial;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts refused requests. Only some are lockouts: a client whose credential, key or token is no good can do nothing,
 * whereas one forbidden request, or a stale token in a browser, costs no failover. It has no timer.
 */
public final class RefusalLog {
    public static final int RECENT_MINUTES = 5;

    private final Scheduler scheduler;
    private final Map<Denial, Long> sinceStart = new EnumMap<>(Denial.class);
    private final Map<Denial, Long> lockoutsSinceStart = new EnumMap<>(Denial.class);
    private final TreeMap<Long, Long> byMinute = new TreeMap<>();
    private Supplier<String> last = () -> "";
    private @Nullable Supplier<String> lastOther;
    private long lastOtherMinute;

    RefusalLog(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Of a storage server, a host or a holder of the cluster file. {@code who} is asked only if somebody wants to know. */
    public void add(Denial why, long requests, Supplier<String> who) {
        if (!why.isOfCredential()) {
            addHarmless(why, requests, who);
            return;
        }
        sinceStart.merge(why, requests, Long::sum);
        lockoutsSinceStart.merge(why, requests, Long::sum);
        dropOld();
        byMinute.merge(minute(), requests, Long::sum);
        last = describe(who, why);
    }

    /** Of a caller on whom no failover depends. */
    public void addHarmless(Denial why, long requests, Supplier<String> who) {
        sinceStart.merge(why, requests, Long::sum);
        // A member's doubt is part of catching up.
        if (why != Denial.UNPROVEN) {
            lastOther = describe(who, why);
            lastOtherMinute = minute();
        }
    }

    public Map<Denial, Long> lockoutsSinceStart() {
        return new EnumMap<>(lockoutsSinceStart);
    }

    public Map<Denial, Long> sinceStart() {
        return new EnumMap<>(sinceStart);
    }

    /** The recent lockouts, or null if there were none. */
    public @Nullable Long recent() {
        dropOld();
        return byMinute.values().stream().reduce(Long::sum).orElse(null);
    }

    /** Whose credential or token was last locked out and why, if that was recent. */
    public @Nullable String example() {
        return recent() == null ? null : last.get();
    }

    /** The same for the refusals that are no lockout. */
    public @Nullable String otherExample() {
        return lastOther == null || minute() - lastOtherMinute >= RECENT_MINUTES ? null : lastOther.get();
    }

    private static Supplier<String> describe(Supplier<String> who, Denial why) {
        return () -> who.get() + ", as " + why.because();
    }

    private void dropOld() {
        byMinute.headMap(minute() - RECENT_MINUTES, true).clear();
    }

    private long minute() {
        return Math.floorDiv(scheduler.nowNs(), Scheduler.MINUTE);
    }
}
