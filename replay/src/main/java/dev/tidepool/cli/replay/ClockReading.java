package dev.tidepool.cli.replay;

import dev.tidepool.client.ClientLoop;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.TimeOfDay;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One node's time of day, as this machine saw it. The node read its clock somewhere between the question and the answer,
 * so half of that round trip bounds the error, however unevenly the two directions shared it.
 *
 * @param localNs this JVM's monotonic time, halfway through the exchange
 */
record ClockReading(long localNs, long referenceUs, long errorUs) {
    static final int EXCHANGES = 20;

    private static final long NS_PER_US = 1_000;
    private static final long EXCHANGE_TIMEOUT_NS = Scheduler.SECOND;

    /** Spreads the exchanges, so that one busy moment does not spoil them all. */
    private static final long LEAST_PAUSE_MS = 50;

    /** From all shares together. A queue at the clock node would widen every share's error. */
    private static final long MOST_EXCHANGES_PER_MS = 4;

    /** The time between one share's exchanges, when this many read the clock at once. */
    static long pauseMs(long shares) {
        return Math.max(LEAST_PAUSE_MS, shares / MOST_EXCHANGES_PER_MS);
    }

    /** The quickest of several exchanges, or null if the node answered none in time. */
    static @Nullable ClockReading take(ClientLoop loop, int node, int exchanges, long pauseMs, Duration patience)
            throws InterruptedException {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        var readings = new ArrayList<ClockReading>();
        while (readings.size() < exchanges && System.nanoTime() - deadlineNs < 0) {
            // At random, since all shares begin at the same moment.
            Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs * 3 / 2));
            var exchange = new CompletableFuture<Optional<ClockReading>>();
            loop.eventLoop().execute(() -> {
                long askedNs = System.nanoTime();
                loop.rpc()
                        .ask(
                                List.of(node),
                                TimeOfDay.METHOD,
                                Priority.CLIENT,
                                Nothing.NOTHING,
                                EXCHANGE_TIMEOUT_NS,
                                time -> exchange.complete(Optional.ofNullable(time)
                                        .map(told -> between(askedNs, System.nanoTime(), told.sinceEpochUs()))));
            });
            exchange.orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                    .join()
                    .ifPresent(readings::add);
        }
        return readings.stream()
                .min(Comparator.comparingLong(ClockReading::errorUs))
                .orElse(null);
    }

    /** Two microseconds cover the rounding of both clocks. */
    static ClockReading between(long askedNs, long answeredNs, long referenceUs) {
        long halfNs = (answeredNs - askedNs) / 2;
        return new ClockReading(askedNs + halfNs, referenceUs, halfNs / NS_PER_US + 2);
    }

    /** A clock that shows 0 when the node's shows this time. */
    ReplayClock clockFrom(Instant start) {
        return new ReplayClock(localNs + (ChronoUnit.MICROS.between(Instant.EPOCH, start) - referenceUs) * NS_PER_US);
    }

    /** How far a clock set by this reading can have been off until a later one, if it drifted one way. */
    long errorUntilUs(ClockReading later) {
        long driftUs = later.referenceUs - referenceUs - (later.localNs - localNs) / NS_PER_US;
        return Math.max(errorUs, Math.abs(driftUs) + later.errorUs);
    }
}
