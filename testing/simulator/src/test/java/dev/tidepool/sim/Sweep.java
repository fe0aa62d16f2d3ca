package dev.tidepool.sim;

import dev.tidepool.sim.world.Delay;
import dev.tidepool.sim.world.World;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads. */
public final class Sweep {
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /** Most bugs fall to the first few seeds, so more threads would only run seeds in vain. */
    private static final int THREADS_OF_A_HUNT = 3;

    private final Level level;
    private final long endSeed;
    private final int maxFailures;
    private final AtomicLong nextSeed;
    private final SortedMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();
    private final SortedMap<String, Long> reached = new ConcurrentSkipListMap<>();

    private Sweep(Level level, long firstSeed, long count, int maxFailures) {
        this.level = level;
        this.nextSeed = new AtomicLong(firstSeed);
        this.endSeed = firstSeed + count;
        this.maxFailures = maxFailures;
    }

    /** Stops early after that many failures. Seeds start in order, so the lowest failing one is always among them. */
    static Sweep run(Level level, long firstSeed, long count, int maxFailures) throws InterruptedException {
        return run(level, firstSeed, count, maxFailures, CORES);
    }

    private static Sweep run(Level level, long firstSeed, long count, int maxFailures, int threads)
            throws InterruptedException {
        var sweep = new Sweep(level, firstSeed, count, maxFailures);
        List<Thread> workers = Stream.generate(() -> new Thread(sweep::work))
                .limit(Math.min(threads, count))
                .toList();
        workers.forEach(Thread::start);
        for (Thread worker : workers) {
            worker.join();
        }
        return sweep;
    }

    /** For a caller in another class loader, with which only the JDK's types are shared. */
    public static Optional<Map.Entry<Long, Throwable>> firstFailure(
            String level, long firstSeed, long count, boolean delaysCount) throws InterruptedException {
        for (long from = firstSeed; ; ) {
            var first = run(Level.valueOf(level), from, firstSeed + count - from, 1, THREADS_OF_A_HUNT)
                    .failures()
                    .entrySet()
                    .stream()
                    .findFirst();
            if (first.isEmpty() || delaysCount || !(first.get().getValue() instanceof Delay)) {
                return first;
            }
            from = first.get().getKey() + 1;
        }
    }

    Level level() {
        return level;
    }

    SortedMap<Long, Throwable> failures() {
        return failures;
    }

    /** How often each rare situation came up, in all runs together. */
    SortedMap<String, Long> reached() {
        return reached;
    }

    private void work() {
        while (failures.size() < maxFailures) {
            long seed = nextSeed.getAndIncrement();
            if (seed >= endSeed) {
                return;
            }
            try {
                runSeed(seed);
            } catch (RuntimeException | Error failure) {
                failures.put(seed, failure);
            }
        }
    }

    private void runSeed(long seed) {
        var world = new World(seed, null);
        try {
            level.run(world);
        } finally {
            world.reached().forEach((situation, count) -> reached.merge(situation, count, Long::sum));
        }
    }
}
