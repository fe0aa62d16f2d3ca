package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Claims;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SessionTableTest {
    private static final SessionKey KEY = new SessionKey(1, 2, 257);

    private final SessionTable table = new SessionTable();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void windowAgreesWithASetOfTheHighestCountersAcrossOverflow() {
        var highest = new TreeSet<Long>();
        for (int i = 0; i < 100_000; i++) {
            long counter = 1_000L * (i / 2 + random.nextInt(25));
            boolean full = highest.size() > SessionTable.WINDOW;
            boolean fresh = !(full && counter < highest.first()) && highest.add(counter);
            if (fresh && full) {
                highest.pollFirst();
            }
            assertThat(table.admit(5, null, KEY, Long.MAX_VALUE - 1_000_000 + counter))
                    .isEqualTo(fresh);
        }
    }

    @Test
    void callersWhoseIdsCollideNeverGetEachOthersKeys() {
        for (int holder = 0; holder < 3 * SessionTable.MAX_ROWS / 2; holder++) {
            var key = new SessionKey(holder, 0, 1);
            assertThat(table.admit(holder % 3, new Claims(holder, 2), key, 0)).isTrue();
            assertThat(table.keyOf(holder % 3, new Claims(holder, 2))).isEqualTo(key);
            assertThat(table.keyOf(holder % 3, new Claims(holder / 2, 2))).isIn(null, new SessionKey(holder / 2, 0, 1));
        }
    }

    @Test
    void holdsTheLatest65536CallersHoweverManyCameBefore() {
        random.longs(500_000).forEach(session -> table.admit(session, null, KEY, 0));
        long[] latest = random.longs(65_536).toArray();
        Arrays.stream(latest).forEach(session -> table.admit(session, null, KEY, 0));
        assertThat(Arrays.stream(latest)
                        .filter(session -> !KEY.equals(table.keyOf(session, null)))
                        .count())
                .isLessThan(10);
    }
}
