package dev.tidepool.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnusedNamesTest {
    private static final List<Seat> SEATS = IntStream.rangeClosed(1, Seat.PER_CELL)
            .mapToObj(node -> new Seat(node, 1, 1))
            .toList();

    private CellState shard = CellState.first(1, SEATS, CellState.SYSTEM_PREFIX + "s", new VolumeRecord(1, "", null));

    @Test
    void mistypedNamesTakeBoundedRoomAndKeepTheirFences() {
        for (int i = 1; i <= 2_000; i++) {
            amend(new Amendment.Fence("typo-" + i, i));
        }
        assertThat(shard.keys().sizeBytes()).isLessThan(32 * UnusedNames.MAX_ENTRIES);
        for (int i = 1; i <= 2_000; i++) {
            assertThat(entry("typo-" + i).horizon()).isGreaterThanOrEqualTo(i);
            assertThat(entry("typo-" + i).mayHaveApplied(i)).isFalse();
        }
    }

    @Test
    void aClaimFromBeforeAFenceLosesAlsoOnceTheFenceIsMerged() {
        var claim = new Amendment.Claim("v", entry("v").version(), 1, shard.location());
        amend(new Amendment.Fence("v", 1));
        for (int i = 0; i < 3 * UnusedNames.MAX_ENTRIES; i++) {
            amend(claim);
            assertThat(entry("v").location()).isNull();
            amend(new Amendment.Fence("typo-" + i, 2 + i));
        }
        amend(new Amendment.Claim("v", entry("v").version(), 1, shard.location()));
        assertThat(entry("v").location()).isNotNull();
    }

    @Test
    void theCleanUpOfOtherNamesDefeatsNoClaimWhileTheShardHasRoom() {
        var claim = new Amendment.Claim("v", entry("v").version(), 1, shard.location());
        for (int i = 0; i < Amend.MAX_AMENDMENTS; i++) {
            amend(new Amendment.Dismiss("lost-" + i, 2 + i));
        }
        amend(claim);
        assertThat(entry("v").location()).isNotNull();
    }

    @Test
    void dismissedNamesLeaveRoomForAFullBatchOfClaims() {
        for (int batch = 0; batch < 20; batch++) {
            String prefix = "lost-" + batch + "-";
            shard = new Amend(IntStream.range(0, Amend.MAX_AMENDMENTS)
                            .<Amendment>mapToObj(i -> new Amendment.Dismiss(prefix + i, 2))
                            .toList())
                    .applyTo(shard)
                    .state();
            assertThat(entry(prefix + 0).version()).isPositive();
            assertThat(shard.keys().sizeBytes()).isLessThan(Amend.MAX_BYTES_AFTER_CLAIM - 64 * Amend.MAX_AMENDMENTS);
        }
    }

    @Test
    void refusedCreationsKeepTheirFencesAcrossTheRiseOfTheLevel() {
        for (int i = 1; i <= 600; i++) {
            // A node whose roster lags still sends the old form.
            amend(new Amendment.Fence(nameOf(i), i, i > 200 && i < 400));
            for (int earlier = 1; earlier <= i; earlier++) {
                assertThat(entry(nameOf(earlier)).horizon()).isGreaterThanOrEqualTo(earlier);
            }
            if (i == 200) {
                assertThat(entry(UnusedNames.REFUSAL_PREFIX))
                        .as("as 0.5.0 merges")
                        .isEqualTo(entry("other"));
            }
        }
    }

    private static String nameOf(int i) {
        return (i % 50 == 0 ? UnusedNames.REFUSAL_PREFIX : "typo-") + i;
    }

    private void amend(Amendment amendment) {
        shard = new Amend(List.of(amendment)).applyTo(shard).state();
    }

    private CatalogEntry entry(String name) {
        return CatalogEntry.findAll(shard.keys(), List.of(name)).get(0);
    }
}
