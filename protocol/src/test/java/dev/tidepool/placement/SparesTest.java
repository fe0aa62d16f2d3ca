package dev.tidepool.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparesTest {
    /** Racks from the count up have no nodes. */
    @ParameterizedTest
    @CsvSource({
        "8, 4, z0, r1, 1",
        "8, 4, z1, r1, 1",
        "8, 4, z0, r9, 1",
        "8, 1, z0, r1, 2",
        "8, 1, z1, r1, 2",
        "8, 1, z1, r9, 2",
        "1, 3, z1, r0, 1"
    })
    void aQuorumIsLeftWhicheverCopysRackDies(int racks, int perRack, String zone, String rack, int spares) {
        Map<Integer, NodeInfo> nodes = threeZones(racks, perRack);
        var placement = new Placement(nodes.values(), node -> true);
        List<Site> copies = List.of(new Site("z0", "r0"), new Site(zone, rack));
        for (long cell = 1; cell <= 200; cell++) {
            List<Integer> members = placement.place(cell, copies.get(0), copies.get(1));
            List<Integer> spared = Spares.among(members, nodes::get);

            assertThat(spared).hasSize(spares);
            for (Site dead : copies) {
                assertThat(members)
                        .filteredOn(id ->
                                !spared.contains(id) && !nodes.get(id).site().equals(dead))
                        .hasSizeGreaterThanOrEqualTo(Seat.MAJORITY);
            }
        }
    }

    @Test
    void nobodyIsSparedIfBothCopiesShareARackOrLabelsAreUnknown() {
        Map<Integer, NodeInfo> nodes = threeZones(8, 4);
        var rack = new Site("z0", "r0");
        List<Integer> members = new Placement(nodes.values(), node -> true).place(1, rack, rack);

        assertThat(Spares.among(members, nodes::get)).isEmpty();
        assertThat(Spares.among(members, id -> null)).isEmpty();
    }

    private static Map<Integer, NodeInfo> threeZones(int racks, int perRack) {
        var nodes = new HashMap<Integer, NodeInfo>();
        for (int i = 0; i < 3 * racks * perRack; i++) {
            var node = new NodeInfo("n" + i, new Site("z" + i % 3, "r" + i / 3 % racks), "m" + i, "127.0.0.1:1");
            nodes.put(node.id(), node);
        }
        return nodes;
    }
}
