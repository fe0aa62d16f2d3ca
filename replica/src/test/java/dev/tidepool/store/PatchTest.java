package dev.tidepool.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.wire.WireWriter;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PatchTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aFewEditsOfALargeRowTakeAFewHundredBytes() {
        for (int i = 0; i < 1_000; i++) {
            byte[] old = noise(60_000, random);
            byte[] now = edited(edited(edited(old, random), random), random);

            byte[] patch = Objects.requireNonNull(Patch.between(old, now));

            assertThat(patch.length).isLessThan(600);
            assertThat(Patch.apply(patch, old)).isEqualTo(now);
        }
    }

    @Test
    void aRowThatRepeatsItselfComesOutRightToo() {
        byte[] old = new byte[3_000];
        for (int i = 0; i < 1_000; i++) {
            byte[] now = edited(old, random);
            byte[] patch = Patch.between(old, now);
            assertThat(patch == null ? now : Patch.apply(patch, old)).isEqualTo(now);
            old = now;
        }
    }

    @Test
    void anotherValueAltogetherHasNoPatch() {
        assertThat(Patch.between(noise(5_000, random), noise(5_000, random))).isNull();
    }

    /** Up to 60 bytes give way to up to 60 others. With no row, it is a new one. */
    static byte[] edited(byte @Nullable [] row, SplittableRandom random) {
        if (row == null) {
            return noise(1_500, random);
        }
        int from = random.nextInt(row.length + 1);
        int to = Math.min(row.length, from + random.nextInt(61));
        byte[] fresh = noise(random.nextInt(61), random);
        return new WireWriter()
                .raw(row, 0, from)
                .raw(fresh, 0, fresh.length)
                .raw(row, to, row.length - to)
                .toArray();
    }

    private static byte[] noise(int length, SplittableRandom random) {
        var bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
