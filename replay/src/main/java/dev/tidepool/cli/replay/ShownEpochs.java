package dev.tidepool.cli.replay;

import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The highest epoch that any answer has shown for each volume. The clock is read under the volume's lock, so the
 * times in the history explain exactly which epoch was sent. Thread-safe.
 */
final class ShownEpochs {
    private static final int LOCKS = 256;

    private final long[] epochs;
    private final Object[] locks = Stream.generate(Object::new).limit(LOCKS).toArray();

    record Reading(long epoch, long atUs) {}

    ShownEpochs(int volumes) {
        epochs = new long[volumes];
        Arrays.fill(epochs, 1);
    }

    Reading read(int volume, ReplayClock clock) {
        synchronized (locks[volume % LOCKS]) {
            return new Reading(epochs[volume], clock.nowUs());
        }
    }

    /** Returns the time of the answer. */
    long show(int volume, long epoch, ReplayClock clock) {
        synchronized (locks[volume % LOCKS]) {
            epochs[volume] = Math.max(epochs[volume], epoch);
            return clock.nowUs();
        }
    }
}
