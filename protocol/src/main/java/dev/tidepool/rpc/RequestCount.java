package dev.tidepool.rpc;

import java.util.List;
import java.util.stream.Stream;

/**
 * How many requests of one method and priority have arrived, and what became of them.
 *
 * @param answered those that got their reply or a denial, and the repeats of one that was still queued
 */
public record RequestCount(
        String method, Priority priority, long received, long answered, long refused, long notUnderstood) {
    /** Includes those that are still queued. */
    public long served() {
        return received - refused - notUnderstood;
    }

    /** The running count, which the loop's thread owns. */
    static final class Counter {
        long received;
        long answered;
        long refused;
        long notUnderstood;
    }

    /** One method's, by priority. */
    static final class Counters {
        private final Counter[] byPriority =
                Stream.generate(Counter::new).limit(Priority.ALL.size()).toArray(Counter[]::new);

        Counter of(Priority priority) {
            return byPriority[priority.code];
        }

        /** Of the priorities that have been asked for. */
        List<RequestCount> read(String method) {
            return Priority.ALL.stream()
                    .filter(each -> of(each).received > 0)
                    .map(each -> new RequestCount(
                            method,
                            each,
                            of(each).received,
                            of(each).answered,
                            of(each).refused,
                            of(each).notUnderstood))
                    .toList();
        }
    }
}
