package dev.tidepool.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.Rosters;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each rack has four nodes. Only racks 0 and 1 have a storage server. */
class DepartureTest {
    private static final RosterChange NOTHING = new RosterChange();

    @Test
    void aServersRackThatLosesItsLastNodesIsNamed() {
        assertThat(warnings(5, NOTHING, Set.copyOf(rack(1))))
                .singleElement()
                .asString()
                .contains("storage servers of z/r1.");
    }

    @Test
    void aNodeThatDrainsAlreadyDoesNotStay() {
        var draining = new RosterChange().setRole(rack(1).get(0).name(), NodeRole.DRAINING);
        Set<NodeInfo> others = Set.copyOf(rack(1).subList(1, 4));
        assertThat(warnings(5, NOTHING, others)).isEmpty();
        assertThat(warnings(5, draining, others)).singleElement().asString().contains("z/r1");
    }

    @Test
    void aRackWithNoServerMayGoUnlessCellsAreThenFragile() {
        assertThat(warnings(5, NOTHING, Set.copyOf(rack(2)))).isEmpty();
        assertThat(warnings(3, NOTHING, Set.copyOf(rack(2))))
                .singleElement()
                .asString()
                .contains("more cells would stop with one rack");
    }

    private static List<String> warnings(int racks, RosterChange earlier, Set<NodeInfo> leaving) {
        var fleet = new RosterChange().addServer("s0", new Site("z", "r0")).addServer("s1", new Site("z", "r1"));
        for (int rack = 0; rack < racks; rack++) {
            rack(rack).forEach(fleet::addNode);
        }
        return Departure.warnings(Rosters.after(fleet, earlier), leaving);
    }

    private static List<NodeInfo> rack(int rack) {
        return IntStream.range(4 * rack, 4 * rack + 4)
                .mapToObj(n -> new NodeInfo("n" + n, new Site("z", "r" + rack), "m" + n, "127.0.0.1:" + (7400 + n)))
                .toList();
    }
}
