package dev.tidepool.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.testing.Medium;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a layout, bars part the zones, spaces the racks and plus signs the machines. A rack in brackets has no servers. */
class SharesTest {
    private static final int CELLS = 40_000;

    private final Map<Integer, NodeInfo> nodes = new HashMap<>();
    private final List<List<Site>> racksWithServers = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "9 9 9 9|9 9 9 9|9 9 9 9|(1)",
                "9 9 9 9|9 9 9 9|(3) (3) (3)",
                "9 9 9 9|9 9 9 9|9 9 9 9|1 0 0 0",
                "9 9 9 9|9 9 9 9|2 2 2 2",
                "9 9 9 9|9 9 9 9|4 4 4 4",
                "20 20 20 20 20 20 20 1",
                "20 20 20 20 20 20 20 9",
                "20 20 20 (1)",
                "20 20 20 20 (1)",
                "20 20 (1)|20 20",
                "20 20 (1)|20 20 20",
                "15+1 15+1 15+1 15+1 15+1",
            })
    @Medium
    void noNodeGetsOverTwiceItsShare(String layout) {
        lay(layout);
        var placement = new Placement(nodes.values(), node -> true);
        var random = new SplittableRandom(1);
        var seats = new HashMap<Integer, Integer>();
        var shards = new HashMap<Integer, Integer>();
        for (int cell = 0; cell < CELLS; cell++) {
            List<Site> zone = any(racksWithServers, random);
            List<Site> other = random.nextInt(4) == 0 ? any(racksWithServers, random) : zone;
            placement
                    .place(cell, any(zone, random), any(other, random))
                    .forEach(id -> seats.merge(id, 1, Integer::sum));
            placement.spread(cell).forEach(id -> shards.merge(id, 1, Integer::sum));
        }
        int twice = 2 * Seat.PER_CELL * CELLS / nodes.size();
        assertThat(Collections.max(seats.values())).isLessThanOrEqualTo(twice);
        assertThat(Collections.max(shards.values())).isLessThanOrEqualTo(twice);
    }

    @Test
    void oneNodeInAThirdZoneKeepsEitherOfTwoSmallZonesFromAMajority() {
        assertThat(cellsInTheThirdZone("8 8 8|8 8 8|(1)")).isEqualTo(CELLS);
    }

    @Test
    void butBesideLargeZonesItGetsNoMoreThanItCanBear() {
        assertThat(cellsInTheThirdZone("200 200 200|200 200 200|(1)"))
                .isBetween(1L, 11L * Seat.PER_CELL * CELLS / nodes.size());
    }

    @ParameterizedTest
    @ValueSource(strings = {"z0", "z2"})
    void aSmallZonesQuotaGivesNoOtherZoneAMajority(String secondarysZone) {
        lay("9 9 9 9|9 9 9 9|1 1");

        for (String zone : List.of("z0", "z1")) {
            assertThat(Collections.max(
                            seatsIn(zone, Demand.EVEN, new Site("z2", "r0"), new Site(secondarysZone, "r1"))))
                    .isLessThan(Seat.MAJORITY);
        }
    }

    @Test
    void aZoneInAnotherCaseIsNoThirdZone() {
        lay("3 3 3|3 3 3");
        NodeInfo typo = Fleets.node(99, new Site("Z0", "r9"), "m99");
        nodes.put(typo.id(), typo);
        assertThat(seatsIn("Z0", Demand.EVEN, new Site("z0", "r0"), new Site("z1", "r0")))
                .filteredOn(seats -> seats > 0)
                .hasSizeLessThan(CELLS / 2);
    }

    @Test
    void aSmallZoneWithAsFewServersKeepsItsCells() {
        lay("30 30 30|30 30 30|3 3 3 3");
        var servers = new HashMap<Site, Integer>();
        nodes.values().forEach(node -> servers.merge(node.site(), 14, Integer::sum));
        assertThat(seatsIn("z2", new Demand(() -> servers, Bands.NONE), new Site("z2", "r0"), new Site("z2", "r1")))
                .containsOnly(7L);
    }

    private long cellsInTheThirdZone(String layout) {
        lay(layout);
        return Collections.frequency(seatsIn("z2", Demand.EVEN, new Site("z0", "r0"), new Site("z1", "r0")), 1L);
    }

    private List<Long> seatsIn(String zone, Demand demand, Site primary, Site secondary) {
        var placement = new Placement(nodes.values(), node -> true, demand);
        var seats = new ArrayList<Long>();
        for (int cell = 0; cell < CELLS; cell++) {
            seats.add(placement.place(cell, primary, secondary).stream()
                    .map(nodes::get)
                    .filter(node -> node.site().zone().equals(zone))
                    .count());
        }
        return seats;
    }

    private void lay(String layout) {
        for (String zone : layout.split("\\|", -1)) {
            var withServers = new ArrayList<Site>();
            String[] racks = zone.split(" ", -1);
            for (int rack = 0; rack < racks.length; rack++) {
                var site = new Site("z" + racksWithServers.size(), "r" + rack);
                String[] machines = racks[rack].replaceAll("[()]", "").split("\\+", -1);
                for (int machine = 0; machine < machines.length; machine++) {
                    for (int i = 0; i < Integer.parseInt(machines[machine]); i++) {
                        String name = site.fullName() + "-" + (machines.length == 1 ? i : machine);
                        NodeInfo node = Fleets.node(nodes.size(), site, name);
                        nodes.put(node.id(), node);
                    }
                }
                if (!racks[rack].startsWith("(")) {
                    withServers.add(site);
                }
            }
            racksWithServers.add(withServers);
        }
        racksWithServers.removeIf(List::isEmpty);
    }

    private static <T> T any(List<T> all, SplittableRandom random) {
        return all.get(random.nextInt(all.size()));
    }
}
