package dev.tidepool.transport;

import dev.tidepool.transport.system.Entropy;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The source of request ids, ballots, sessions and nonces. Each such draw asks the kernel, because a generator or a buffer
 * in the process would repeat itself in a process that is resumed from a snapshot of its memory. {@code SecureRandom}
 * has such a buffer. A draw neither blocks nor allocates. One thread at a time.
 */
public final class KernelRandom implements RandomGenerator {
    /** A number from a smaller range than this (18 minutes, in ns) is a pause or a choice, and may repeat. */
    private static final long LEAST_ID_RANGE = 1L << 40;

    private final SplittableRandom jitter = new SplittableRandom();

    @Override
    public long nextLong() {
        return Entropy.nextLong();
    }

    @Override
    public long nextLong(long bound) {
        return bound < LEAST_ID_RANGE ? jitter.nextLong(bound) : RandomGenerator.super.nextLong(bound);
    }

    @Override
    public int nextInt(int bound) {
        return jitter.nextInt(bound);
    }
}
