package dev.tidepool.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.Medium;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovalCostTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 7})
    void countsJustTheVolumesThatWouldKeepTooFewSeats(int gone) {
        assertCost(1, gone);
    }

    /** That happens on about every tenth seed. */
    @Test
    @Medium
    void alsoIfASurvivorDrawsMostOfItsPeersFromTheDead() {
        IntStream.rangeClosed(2, 41).forEach(seed -> assertCost(seed, Seat.PER_CELL));
    }

    private static void assertCost(int seed, int gone) {
        var pool = new Pool(seed, 30, 6, 1, 120);
        pool.change(new RosterChange().stopRepair(true));
        Set<Integer> lost = Set.copyOf(pool.members(0).subList(0, gone));
        long doomed = IntStream.range(0, 120)
                .filter(volume ->
                        pool.members(volume).stream().filter(lost::contains).count() >= Seat.MAJORITY)
                .count();
        lost.forEach(pool::kill);
        Node node = pool.running.values().iterator().next().node();
        var inspector = new Inspector(pool.client, node.roster().view(), node.volumes());

        RemovalCost cost = pool.await(done -> inspector.costOfRemoving(lost, done));
        assertThat(cost.volumes()).isEqualTo(doomed);
        assertThat(cost.isNothing()).isEqualTo(gone < Seat.MAJORITY);
    }
}
