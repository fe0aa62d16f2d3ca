package dev.tidepool.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnchorPlaceTest {
    private static final List<Site> COPIES = List.of(siteOf("a1"), siteOf("a2"));

    @Test
    void anchorOutsideTheCopiesRacksStays() {
        assertThat(orderOf("a1", "a1", "a2", "a2", "a3", "a4", "c1")).containsExactly(0, 1, 2, 3, 4, 5, 6);
    }

    @Test
    void anchorBesideACopyChangesPlacesWithASeatInTheCopiesZone() {
        assertThat(orderOf("c1", "a1", "a3", "a2", "c2", "a1", "a2")).containsExactly(0, 1, 6, 3, 4, 5, 2);
    }

    @Test
    void anyOtherRackIsBetterThanACopys() {
        assertThat(orderOf("a1", "c1", "a1", "a2", "a2", "a1", "a2")).containsExactly(0, 6, 2, 3, 4, 5, 1);
    }

    @Test
    void cellWithNoOtherRackKeepsItsOrder() {
        assertThat(orderOf("a1", "a1", "a1", "a2", "a2", "a1", "a2")).containsExactly(0, 1, 2, 3, 4, 5, 6);
    }

    private static List<Integer> orderOf(String... racks) {
        List<Seat> seats = IntStream.range(0, racks.length)
                .mapToObj(node -> new Seat(node, 1, 1))
                .toList();
        return AnchorPlace.amend(
                        new Membership(1, seats),
                        COPIES,
                        node -> new NodeInfo("n" + node, siteOf(racks[node]), "m" + node, "127.0.0.1:1"))
                .nodes();
    }

    private static Site siteOf(String rack) {
        return new Site(rack.substring(0, 1), rack);
    }
}
