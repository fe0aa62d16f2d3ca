package dev.tidepool.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LedgerTest {
    @Test
    void copiesThatSawTheSameEntriesAreAlikeWhateverTheOrderAndBatching() {
        var random = new Random(1);
        var entries = new ArrayList<Entry>();
        for (int i = 0; i < 2_000; i++) {
            entries.add(new Entry(
                    Entry.key(0, 64, random.nextInt(300)), random.nextInt(4), Bytes.utf8("v" + random.nextInt(9))));
        }
        var atOnce = new Ledger(2);
        atOnce.merge(entries);
        var oneByOne = new Ledger(2);
        Collections.shuffle(entries, random);
        entries.forEach(entry -> oneByOne.merge(List.of(entry, entry)));

        assertThat(oneByOne.root()).isEqualTo(atOnce.root());
        assertThat(entries).noneMatch(entry -> entry.beats(oneByOne.get(entry.key())));
        oneByOne.merge(List.of(oneByOne.next(entries.get(0).key(), Bytes.EMPTY)));
        assertThat(oneByOne.root()).isNotEqualTo(atOnce.root());
    }

    @Test
    void aKeyGivesItsItemBack() {
        for (int item : new int[] {0, 1, 63, 64, 16_383, Integer.MAX_VALUE}) {
            assertThat(new Entry(Entry.key(288, 64, item), 0, Bytes.EMPTY).item(288, 64))
                    .isEqualTo(item);
        }
    }
}
