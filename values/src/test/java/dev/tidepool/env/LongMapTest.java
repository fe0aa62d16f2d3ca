package dev.tidepool.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongMapTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 40, 1_000})
    void itAgreesWithAHashMap(int keys) {
        var random = new SplittableRandom(keys);
        var map = new LongMap<Integer>();
        var expected = new HashMap<Long, Integer>();
        for (int step = 0; step < 20_000; step++) {
            long key = random.nextInt(-keys, keys) * 1_000_003L;
            assertThat(map.get(key)).isEqualTo(expected.get(key));
            if (random.nextBoolean()) {
                map.put(key, step);
                expected.put(key, step);
            } else {
                assertThat(map.remove(key)).isEqualTo(expected.remove(key));
            }
            assertThat(map.size()).isEqualTo(expected.size());
        }
    }
}
