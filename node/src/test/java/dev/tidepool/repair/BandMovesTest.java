package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Transaction;
import dev.tidepool.placement.Bands;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.testing.Medium;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

@Medium
class BandMovesTest {
    private static final int NODES = 70;
    private static final int RACKS = 5;
    private static final int VOLUMES = 400;

    @Test
    void aNewClusterStartsInBandsAndNothingMoves() {
        var pool = new Pool(1, NODES, RACKS, 1, VOLUMES);
        pool.clock.runFor(60 * SECOND);

        assertThat(Bands.savedIn(roster(pool)).nodes()).isEqualTo(NODES);
        assertThat(mostPartners(pool)).isLessThan(20);
        assertThat(pool.generations()).containsOnly(0L);
    }

    @Test
    void anUpgradedClusterMovesIntoBandsAtAnOperatorsWordAndOutAgain() {
        Pool pool = Pool.heldAt(Protocol.V6, 1, NODES, RACKS, VOLUMES);
        pool.change(new RosterChange().raiseProtocol(Protocol.V7));
        pool.clock.runFor(60 * SECOND);
        List<Set<Integer>> before = members(pool);
        assertThat(mostPartners(pool)).isGreaterThan(40);

        pool.change(Bands.dealtIn(roster(pool)).saveBy(new RosterChange()));
        pool.within(90 * SECOND, () -> mostPartners(pool) < 20);
        pool.becomesWholeWithin(30 * SECOND);

        pool.change(Bands.NONE.saveBy(new RosterChange()));
        pool.within(90 * SECOND, () -> members(pool).equals(before));
        pool.becomesWholeWithin(30 * SECOND);
        IntStream.range(0, VOLUMES).forEach(volume -> pool.answer(volume, Transaction.READ));
    }

    private static RosterView roster(Pool pool) {
        return pool.at(pool.id(0)).node().roster().view();
    }

    private static List<Set<Integer>> members(Pool pool) {
        return IntStream.range(0, VOLUMES)
                .<Set<Integer>>mapToObj(volume -> new HashSet<>(pool.members(volume)))
                .toList();
    }

    private static int mostPartners(Pool pool) {
        var partners = new HashMap<Integer, Set<Integer>>();
        members(pool)
                .forEach(cell -> cell.forEach(node ->
                        partners.computeIfAbsent(node, first -> new HashSet<>()).addAll(cell)));
        return partners.values().stream().mapToInt(Set::size).reduce(0, Math::max);
    }
}
