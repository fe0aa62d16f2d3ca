package dev.tidepool.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.Slow;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scores the placement and its rivals under {@link Outage}s, and prints the tables of journal/placement.md. */
@Medium
class PlacementScoreTest {
    private static final int VOLUMES = 20_000;
    private static final int DRAWS = 100;

    @Test
    void connectedPairsAndSurvivorsReachAMajorityInBands() {
        var fleet = new Scored(Fleets.full());
        assertReachMajorities(fleet.score("tidepool in bands", fleet.real(Bands.dealtTo(Fleets.full())), 0));
    }

    private static void assertReachMajorities(Map<Outage, Double> real) {
        assertThat(real.get(Outage.RACK_CUT_OFF)).isGreaterThanOrEqualTo(99.9);
        assertThat(real.get(Outage.ZONE_CUT_OFF)).isGreaterThanOrEqualTo(99.9);
        assertThat(real.get(Outage.ZONE_SPLIT)).isGreaterThanOrEqualTo(99);
        assertThat(real.get(Outage.ONE_WAY)).isGreaterThanOrEqualTo(99);
        assertThat(real.get(Outage.RANDOM_LINKS)).isGreaterThanOrEqualTo(99);
        assertThat(real.get(Outage.RACK_DIES)).isEqualTo(100);
        assertThat(real.get(Outage.ZONE_DIES)).isEqualTo(100);
    }

    @Test
    void connectedPairsAndSurvivorsReachAMajorityOnTheFullFleet() {
        var fleet = new Scored(Fleets.full());
        assertReachMajorities(fleet.score("tidepool", fleet.real(), 0));
        fleet.score("tidepool, 1% down", fleet.real(), 1);

        assertThat(fleet.score("random", fleet.rival(0, false), 0).get(Outage.ZONE_CUT_OFF))
                .isLessThan(99);
        assertThat(fleet.score("zone only", fleet.rival(0, true), 0).get(Outage.ZONE_SPLIT))
                .isLessThan(99);
        assertThat(fleet.score("1+1+5", fleet.rival(1, true), 0).get(Outage.ZONE_SPLIT))
                .isLessThan(99);
        assertThat(fleet.score("3+3+1", fleet.rival(3, true), 0).get(Outage.ZONE_DIES))
                .isLessThan(99);
        fleet.score("3+3+1, 1% down", fleet.rival(3, true), 1);
    }

    @Test
    void survivorsReachAMajorityWhereRacksHaveFewNodesOrNone() {
        for (int nodes : new int[] {132, 36}) {
            var fleet = new Scored(Fleets.even(nodes));
            Map<Outage, Double> real = fleet.score("tidepool, " + nodes + " nodes", fleet.real(), 0);
            assertThat(real.get(Outage.RACK_DIES)).isEqualTo(100);
            assertThat(real.get(Outage.ZONE_DIES)).isEqualTo(100);
            assertThat(real.get(Outage.ZONE_CUT_OFF)).isEqualTo(100);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Slow
    void noNodeHoldsAQuarterMoreThanTheMeanOfItsRack(boolean inBands) {
        List<NodeInfo> nodes = Fleets.full();
        var placement =
                new Placement(nodes, node -> true, new Demand(Map::of, inBands ? Bands.dealtTo(nodes) : Bands.NONE));
        var random = new SplittableRandom(2);
        var seats = new HashMap<Integer, Integer>();
        for (int volume = 0; volume < 2_000_000; volume++) {
            int[] pair = Fleets.pair(random);
            placement
                    .place(random.nextLong(), Fleets.site(pair[0]), Fleets.site(pair[1]))
                    .forEach(node -> seats.merge(node, 1, Integer::sum));
        }
        double worst = 0;
        for (int rack = 0; rack < Fleets.RACKS; rack++) {
            Site site = Fleets.site(rack);
            var held = nodes.stream()
                    .filter(node -> node.site().equals(site))
                    .mapToInt(node -> seats.getOrDefault(node.id(), 0))
                    .summaryStatistics();
            worst = Math.max(worst, held.getMax() / held.getAverage());
        }
        System.out.printf(
                Locale.ROOT,
                "%d nodes hold %d to %d seats; at most %.3f of a rack's mean%n",
                nodes.size(),
                Collections.min(seats.values()),
                Collections.max(seats.values()),
                worst);
        assertThat(worst).isLessThanOrEqualTo(1.25);
    }

    /** Gives the members of a cell as indexes of the node list. */
    private interface Policy {
        int[] place(int[] pair, RandomGenerator random);
    }

    private static final class Scored {
        private final List<NodeInfo> nodes;
        private final int[] rackOf;

        Scored(List<NodeInfo> nodes) {
            this.nodes = nodes;
            rackOf = nodes.stream()
                    .mapToInt(node -> Integer.parseInt(node.site().rack().substring(1)))
                    .toArray();
        }

        Policy real() {
            return real(Bands.NONE);
        }

        Policy real(Bands bands) {
            var placement = new Placement(nodes, node -> true, new Demand(Map::of, bands));
            var indexes = new HashMap<Integer, Integer>();
            nodes.forEach(node -> indexes.put(node.id(), indexes.size()));
            return (pair, random) ->
                    placement.place(random.nextLong(), Fleets.site(pair[0]), Fleets.site(pair[1])).stream()
                            .mapToInt(id -> indexes.getOrDefault(id, -1))
                            .toArray();
        }

        /** So many members in each copy's rack, and the rest at random, in the primary's zone or anywhere. */
        Policy rival(int besideEachCopy, boolean inZone) {
            return (pair, random) -> {
                var members = new LinkedHashSet<Integer>();
                while (members.size() < Seat.PER_CELL) {
                    int node = random.nextInt(nodes.size());
                    boolean fits = members.size() < 2 * besideEachCopy
                            ? rackOf[node] == pair[members.size() % 2]
                            : !inZone || rackOf[node] % Fleets.ZONES == pair[0] % Fleets.ZONES;
                    if (fits) {
                        members.add(node);
                    }
                }
                return members.stream().mapToInt(Integer::intValue).toArray();
            };
        }

        /** The percentage of copies that reach a majority: of pairs that can talk, or of those whose peer died. */
        Map<Outage, Double> score(String name, Policy policy, int percentDown) {
            var random = new SplittableRandom(1);
            int[][] pairs = IntStream.range(0, VOLUMES)
                    .mapToObj(volume -> Fleets.pair(random))
                    .toArray(int[][]::new);
            int[][] cells =
                    Arrays.stream(pairs).map(pair -> policy.place(pair, random)).toArray(int[][]::new);
            var scores = new EnumMap<Outage, Double>(Outage.class);
            var row = new StringBuilder("| " + name + " |");
            for (Outage outage : Outage.values()) {
                scores.put(outage, score(outage, pairs, cells, percentDown));
                row.append(String.format(Locale.ROOT, " %.2f |", scores.get(outage)));
            }
            System.out.println(row);
            return scores;
        }

        private double score(Outage outage, int[][] pairs, int[][] cells, int percentDown) {
            var random = new SplittableRandom(3);
            long asked = 0;
            long served = 0;
            for (int draw = 0; draw < DRAWS; draw++) {
                boolean[][] talks = outage.draw(random);
                int[] luck = random.ints(nodes.size(), 0, 100).toArray();
                for (int volume = 0; volume < VOLUMES; volume++) {
                    int self = pairs[volume][draw % 2];
                    int peer = pairs[volume][1 - draw % 2];
                    if (outage.kills() ? talks[self][self] && !talks[peer][peer] : talks[self][peer]) {
                        int reached = 0;
                        for (int node : cells[volume]) {
                            reached += talks[self][rackOf[node]] && luck[node] >= percentDown ? 1 : 0;
                        }
                        asked++;
                        served += reached >= Seat.MAJORITY ? 1 : 0;
                    }
                }
            }
            return 100.0 * served / asked;
        }
    }
}
