package dev.tidepool.access;

import dev.tidepool.env.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lines for an operator, each of which is kept for as long as its subject is heard of. It has no timer. */
public final class RecentLines {
    /** An idle client asks some node every 45 s at the least, and an alarm is repeated each minute. */
    public static final int KEPT_MINUTES = 3;

    /** They fit one message. Beyond this, the subject that has been quiet for longest goes. */
    private static final int MAX_LINES = 1_024;

    private static final int EXAMPLES = 5;

    private final Scheduler scheduler;
    private final long keptNs;
    private final Map<Long, Line> quietestFirst = new LinkedHashMap<>(2, 0.75f, true);

    private static final class Line {
        final String text;
        long heardNs;

        Line(String text) {
            this.text = text;
        }
    }

    public RecentLines(Scheduler scheduler) {
        this(scheduler, KEPT_MINUTES * 60 * Scheduler.SECOND);
    }

    public RecentLines(Scheduler scheduler, long keptNs) {
        this.scheduler = scheduler;
        this.keptNs = keptNs;
    }

    /** Keeps the subject's line for longer. False if it has none. */
    public boolean renew(long subject) {
        Line line = quietestFirst.get(subject);
        if (line != null) {
            line.heardNs = scheduler.nowNs();
        }
        return line != null;
    }

    public void put(long subject, String text) {
        quietestFirst.put(subject, new Line(text));
        renew(subject);
        if (quietestFirst.size() > MAX_LINES) {
            quietestFirst.remove(quietestFirst.keySet().iterator().next());
        }
    }

    /** Each text once, in alphabetical order. */
    public List<String> all() {
        quietestFirst.values().removeIf(line -> scheduler.nowNs() - line.heardNs > keptNs);
        return quietestFirst.values().stream()
                .map(line -> line.text)
                .distinct()
                .sorted()
                .toList();
    }

    /** The first few, one to a line, or null if there are none. */
    public @Nullable String examples() {
        List<String> all = all();
        return all.isEmpty() ? null : String.join("\n", all.subList(0, Math.min(all.size(), EXAMPLES)));
    }
}
