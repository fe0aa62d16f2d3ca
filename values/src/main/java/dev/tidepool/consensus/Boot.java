package dev.tidepool.consensus;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.random.RandomGenerator;

/**
 * Names the run of a node that has taken its seats over after a reboot. The latest boot holds them.
 *
 * @param count a counter with random low bits, since two copies of one disk would count to the same number
 * @param suspect whether no witnesses had confirmed the disk
 */
public record Boot(long count, boolean suspect) implements Writable {
    /** That of the run which granted a seat. */
    public static final Boot NONE = new Boot(0, false);

    private static final int RANDOM_BITS = 32;

    public static Boot read(WireReader in) {
        long bits = in.varint();
        return new Boot(bits >>> 1, (bits & 1) == 1);
    }

    @Override
    public void write(WireWriter out) {
        out.varint(count << 1 | (suspect ? 1 : 0));
    }

    public Boot next(RandomGenerator random) {
        return new Boot(((count >> RANDOM_BITS) + 1) << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS), false);
    }

    public boolean isNone() {
        return count == 0;
    }

    public boolean isAfter(Boot other) {
        return count > other.count;
    }

    public boolean isSameAs(Boot other) {
        return count == other.count;
    }

    /** What a seat under this boot is worth to a counter that cannot rely on its having rejoined. */
    public Standing doubt() {
        return isNone() ? Standing.CURRENT : suspect ? Standing.SUSPECT : Standing.UNWITNESSED;
    }
}
