package dev.tidepool.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowMapTest {
    @Property(tries = 30)
    void behavesAsAMapWhileItGrowsAndShrinks(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var rows = new RowMap(seed);
        var expected = new HashMap<Long, byte[]>();
        for (int putPercent : new int[] {90, 2, 60}) {
            for (int step = 0; step < 15_000; step++) {
                long key = random.nextLong(-2500, 2500);
                var value = new byte[0];
                if (random.nextInt(100) < putPercent) {
                    assertThat((Object) rows.put(key, value)).isSameAs(expected.put(key, value));
                } else {
                    assertThat((Object) rows.remove(key)).isSameAs(expected.remove(key));
                }
            }
            var seen = new ArrayList<Long>();
            rows.scan(0, Integer.MAX_VALUE, (key, value) -> {
                assertThat(value).isSameAs(expected.get(key)).isSameAs(rows.get(key));
                seen.add(key);
            });
            assertThat(seen).hasSize(expected.size()).hasSize(rows.size()).doesNotHaveDuplicates();
        }
    }

    @Property(tries = 20)
    void scanSeesEveryLastingRowThoughTheTableSwellsAndShrinks(@ForAll long seed) {
        var rows = new RowMap(seed);
        var unseen = new HashSet<Long>();
        for (long key = 0; key < 1000; key++) {
            rows.put(key, new byte[0]);
            unseen.add(key);
        }
        long cursor = 0;
        boolean swollen = false;
        do {
            cursor = rows.scan(cursor, 20, (key, value) -> unseen.remove(key));
            swollen = !swollen;
            for (long key = 1000; key < 15_000; key++) {
                if (swollen) {
                    rows.put(key, new byte[0]);
                } else {
                    rows.remove(key);
                }
            }
        } while (cursor != 0);
        assertThat(unseen).isEmpty();
    }
}
