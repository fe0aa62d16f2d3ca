package dev.tidepool.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
    @Test
    void itHoldsWhatASetHoldsAsItGrowsAndEmpties() {
        var random = new SplittableRandom(1);
        long[] numbers = random.longs(5_000).toArray();
        var fingerprints = new Fingerprints();
        var expected = new HashSet<Long>();
        for (int step = 0; step < 100_000; step++) {
            long number = numbers[random.nextInt(numbers.length)];
            assertThat(fingerprints.contains(number)).isEqualTo(expected.contains(number));
            if (random.nextInt(100_000) > step) {
                fingerprints.add(number);
                expected.add(number);
            } else {
                fingerprints.remove(number);
                expected.remove(number);
            }
        }
    }
}
