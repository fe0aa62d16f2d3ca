package dev.tidepool.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.testing.Medium;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

@Medium
class BandsTest {
    private static final int VOLUMES = 200_000;

    /** 66 racks of 42 nodes, three to a machine. */
    private final List<NodeInfo> nodes = IntStream.range(0, 42 * Fleets.RACKS)
            .mapToObj(n -> Fleets.node(n, Fleets.site(n / 42), "m" + n / 3))
            .toList();

    private final Bands bands = Bands.dealtTo(nodes);

    @Test
    void aNodeHasFewPartnersAndItsShareOfSeats() {
        List<List<Integer>> cells = place(nodes, bands, node -> true);
        List<List<Integer>> without = place(nodes, Bands.NONE, node -> true);

        assertThat(partners(cells).getMax()).isLessThanOrEqualTo(450);
        assertThat(partners(without).getMin()).isGreaterThan(900);
        assertThat(mostSeats(cells)).isLessThanOrEqualTo(mostSeats(without) * 105 / 100);
    }

    @Test
    void onlyADeadNodesSeatsMoveAndTheyScatter() {
        NodeInfo dead = nodes.get(100);
        List<List<Integer>> before = place(nodes, bands, node -> true);
        List<List<Integer>> after = place(nodes, bands, node -> !node.equals(dead));

        Map<Integer, Integer> gained = gains(before, after);
        int lost = seats(before).getOrDefault(dead.id(), 0);
        assertThat(sum(gained)).isBetween(lost, lost * 11 / 10);
        assertThat(gained.values()).allMatch(seats -> seats < lost / 8);
    }

    @Test
    void anAddedNodeGetsItsShareAndNoOtherSeatMoves() {
        var more = new ArrayList<>(nodes);
        NodeInfo added = Fleets.node(9_000, Fleets.site(5), "added");
        more.add(added);

        Map<Integer, Integer> gained = gains(place(nodes, bands, node -> true), place(more, bands, node -> true));

        int share = 7 * VOLUMES / more.size();
        assertThat(gained.get(added.id())).isBetween(share * 7 / 10, share * 13 / 10);
        assertThat(sum(gained)).isLessThan(share * 3 / 2);
    }

    @Test
    void aNodeThatMovesToAnotherRackLosesItsArc() {
        var moved = new ArrayList<>(nodes);
        moved.set(100, Fleets.node(100, Fleets.site(7), "moved"));

        Map<Integer, Integer> seats = seats(place(moved, bands, node -> true));

        int share = 7 * VOLUMES / nodes.size();
        assertThat(seats.get(moved.get(100).id())).isBetween(share * 7 / 10, share * 13 / 10);
    }

    @Test
    void smallRacksGetNoRingAndLargeOnesSeveral() {
        assertThat(Bands.dealtTo(Fleets.even(13 * Fleets.RACKS))).isEqualTo(Bands.NONE);
        List<NodeInfo> rack = IntStream.range(0, 250)
                .mapToObj(n -> Fleets.node(n, Fleets.site(0), "m" + n))
                .toList();
        assertThat(Bands.dealtTo(rack).rings()).map(List::size).containsExactly(83, 83, 84);
    }

    private static List<List<Integer>> place(List<NodeInfo> among, Bands in, Predicate<NodeInfo> usable) {
        var placement = new Placement(among, usable, new Demand(Map::of, in));
        var random = new SplittableRandom(1);
        var cells = new ArrayList<List<Integer>>();
        while (cells.size() < VOLUMES) {
            int[] pair = Fleets.pair(random);
            cells.add(placement.place(random.nextLong(), Fleets.site(pair[0]), Fleets.site(pair[1])));
        }
        return cells;
    }

    private static Map<Integer, Integer> seats(List<List<Integer>> cells) {
        var seats = new HashMap<Integer, Integer>();
        cells.forEach(cell -> cell.forEach(node -> seats.merge(node, 1, Integer::sum)));
        return seats;
    }

    private static int mostSeats(List<List<Integer>> cells) {
        return seats(cells).values().stream().reduce(0, Math::max);
    }

    private static int sum(Map<Integer, Integer> seats) {
        return seats.values().stream().reduce(0, Integer::sum);
    }

    private static IntSummaryStatistics partners(List<List<Integer>> cells) {
        var partners = new HashMap<Integer, Set<Integer>>();
        cells.forEach(cell -> cell.forEach(
                node -> partners.computeIfAbsent(node, first -> new HashSet<>()).addAll(cell)));
        return partners.values().stream().mapToInt(all -> all.size() - 1).summaryStatistics();
    }

    private static Map<Integer, Integer> gains(List<List<Integer>> before, List<List<Integer>> after) {
        return seats(IntStream.range(0, VOLUMES)
                .mapToObj(i -> after.get(i).stream()
                        .filter(node -> !before.get(i).contains(node))
                        .toList())
                .toList());
    }
}
