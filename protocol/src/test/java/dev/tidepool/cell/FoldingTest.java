package dev.tidepool.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Shards;
import dev.tidepool.driver.Request;
import dev.tidepool.wire.WireReader;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One shard's state, as long names are created and deleted. */
class FoldingTest {
    private static final long HOUR_US = 3_600_000_000L;
    private static final List<Seat> SEATS =
            IntStream.rangeClosed(1, 7).mapToObj(node -> new Seat(node, 1, 0)).toList();

    private CellState shard = CellState.first(9, SEATS, Shards.cellName(0), new VolumeRecord(1, "", null));
    private long nowUs = 1_800_000_000_000_000L;
    private long lastCell;
    private int names;

    @Test
    void anyNumberOfDeletionsFitsAndEachNameStaysAboveItsEpochs() {
        for (int i = 0; i < 4_000; i++) {
            createAndDelete(name(i), 10_000 + i % 97, nowUs++);
        }
        List<String> all = IntStream.range(0, 4_000).mapToObj(FoldingTest::name).toList();
        List<CatalogEntry> entries = CatalogEntry.findAll(shard.keys(), all);
        for (int i = 0; i < 4_000; i++) {
            assertThat(entries.get(i).nextEpoch()).isGreaterThan(10_001 + i % 97);
            assertThat(entries.get(i).mayHaveApplied(nowUs - 4_000 + i)).isTrue();
        }
    }

    @Test
    void newNamesStartAtEpochOneUntilTheShardIsFull() {
        while (shard.keys().sizeBytes() < Amend.roomBytes(true) - 400) {
            nowUs += 48 * HOUR_US;
            createAndDelete(name(names++), 5, 0);
        }
        assertThat(entry("new").nextEpoch()).isEqualTo(1);
    }

    @Test
    void aYoungTombstoneStaysWhileOldOnesMakeRoom() {
        for (int i = 0; i < 10; i++) {
            createAndDelete("z".repeat(100) + i, 1, 0);
        }
        nowUs += 25 * HOUR_US;
        foldOnce();
        assertThat(entry("z".repeat(100) + 9).isFolded()).isTrue();
        assertThat(entry(name(0)).isFolded())
                .as("though its horizon is as old as can be")
                .isFalse();
    }

    @Test
    void aShardThatFillsWithinADayFoldsOnlyItsOldestTombstones() {
        long startUs = nowUs;
        while (!entry("new").isFolded()) {
            createAndDelete(name(9_000 - names++), 1, nowUs += 1_000);
        }
        assertThat(entry(name(9_000)).isFolded()).isTrue();
        assertThat(entry("new").horizon()).isLessThan(startUs + (nowUs - startUs) / 3);
    }

    @Test
    void aHorizonThatIsAheadIsNeverFolded() {
        createAndDelete("ahead", 1, nowUs + 1);
        createAndDelete("behind", 1, nowUs - 1);
        shard = shard.with(new Folding(nowUs, List.of()).fit(shard.keys(), 0));
        assertThat(entry("new").horizon()).isEqualTo(nowUs - 1);
        assertThat(entry("ahead").horizon()).isEqualTo(nowUs + 1);
    }

    @Test
    void mistypedNamesNeitherEraseTheFloorNorTakeUpRoom() {
        foldOnce();
        CatalogEntry floor = entry("new");
        int before = shard.keys().sizeBytes();
        for (int i = 0; i < 500; i++) {
            amend(new Amendment.Fence("typo" + i, ++nowUs, true));
        }
        assertThat(entry("new").epoch()).isEqualTo(floor.epoch());
        assertThat(entry("new").cell()).isEqualTo(floor.cell());
        assertThat(shard.keys().sizeBytes()).isLessThan(before + 40 * UnusedNames.MAX_ENTRIES);
    }

    @Test
    void aFoldRecordsNoRefusedCreation() {
        foldOnce(nowUs);
        assertThat(entry(UnusedNames.REFUSAL_PREFIX + "1f")).isEqualTo(CatalogEntry.ABSENT);
    }

    @Test
    void aVolumeThatWasNamedLikeARefusalKeepsItsEpochs() {
        String name = UnusedNames.REFUSAL_PREFIX + "volume";
        createAndDelete(name, 50, 0);
        foldOnce();
        assertThat(entry(name).isFolded()).isTrue();
        assertThat(entry(name).nextEpoch()).isGreaterThan(51);
    }

    @Test
    void theCleanUpOfAFoldedCellListsNothing() {
        foldOnce();
        Keys before = shard.keys();
        amend(new Amendment.Bury(name(0), -1, 1, 0));
        assertThat(shard.keys().sizeBytes()).isEqualTo(before.sizeBytes());
    }

    @Test
    void theLargestAmendmentFitsAnActionAndIsReadBack() {
        var claim = new Amendment.Claim(name(0), 1L << 40, 1L << 62, shard.location());
        var largest = new Amend(
                Collections.nCopies(Amend.MAX_AMENDMENTS, claim),
                new Folding(nowUs, Collections.nCopies(Folding.MAX_SPARED, name(0))));
        assertThat(largest.sizeBytes()).isLessThan(Request.MAX_ACTION_BYTES);
        assertThat(Action.read(new WireReader(largest.encode()))).isEqualTo(largest);
    }

    @Test
    void theLargestCatalogHoldsItsVolumesWithTheLongestNamesAndEpochs() {
        double mean = (double) Shards.MOST_VOLUMES / Shards.countFor(Shards.MOST_VOLUMES);
        // The fullest of 16,384 shards is about 4 standard deviations above the mean.
        for (int i = 0; i < mean + 7 * Math.sqrt(mean); i++) {
            var moved = new Location(--lastCell, 1_000, shard.location().nodes());
            amend(new Amendment.Claim(name(i), 0, nowUs, moved));
        }
        assertThat(shard.keys().sizeBytes()).isLessThan(Amend.roomBytes(true));
    }

    private static String name(int number) {
        return "x".repeat(123) + (10_000 + number);
    }

    private void foldOnce() {
        foldOnce(0);
    }

    private void foldOnce(long horizon) {
        while (!entry("new").isFolded()) {
            createAndDelete(name(names++), 1, horizon);
        }
    }

    private void createAndDelete(String name, long leastLastEpoch, long horizon) {
        CatalogEntry free = entry(name);
        var location = new Location(--lastCell, 0, shard.location().nodes());
        amend(new Amendment.Claim(name, free.version(), free.nextEpoch(), location));
        amend(new Amendment.Bury(name, lastCell, Math.max(leastLastEpoch, free.nextEpoch()), horizon));
    }

    private void amend(Amendment amendment) {
        Effect effect = new Amend(List.of(amendment), new Folding(nowUs, List.of())).applyTo(shard);
        assertThat(effect.result().verdict()).isEqualTo(Verdict.OK);
        shard = effect.state();
    }

    private CatalogEntry entry(String name) {
        return CatalogEntry.findAll(shard.keys(), List.of(name)).get(0);
    }
}
