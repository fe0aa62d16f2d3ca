package dev.tidepool.server.gateway.http;

import dev.tidepool.metrics.Histogram;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a server's requests ended, and how long they took. Any thread may use it. */
public final class RequestMetrics {
    /** All other paths, so that callers cannot make up labels. */
    private static final String OTHER = "other";

    private final Map<String, String> operations = new HashMap<>();
    private final Map<Ending, Long> counts = new HashMap<>();
    private final Map<String, Histogram> durations = new HashMap<>();

    /** A null code says that the caller had hung up. */
    public record Ending(
            String operation, boolean grpc, @Nullable Code code) {}

    /** Counts these paths under a name of their own. */
    public synchronized void name(String operation, String... paths) {
        for (String path : paths) {
            operations.put(path, operation);
        }
    }

    synchronized void record(String path, boolean grpc, @Nullable Code code, long durationNs) {
        String operation = operations.getOrDefault(path, OTHER);
        counts.merge(new Ending(operation, grpc, code), 1L, Long::sum);
        durations.computeIfAbsent(operation, first -> new Histogram()).record(durationNs);
    }

    public synchronized Map<Ending, Long> counts() {
        return Map.copyOf(counts);
    }

    /** By operation, from a request's head until its answer was written. */
    public synchronized Map<String, Histogram> durations() {
        var copies = new HashMap<String, Histogram>();
        durations.forEach((operation, histogram) -> copies.put(operation, histogram.copy()));
        return copies;
    }
}
