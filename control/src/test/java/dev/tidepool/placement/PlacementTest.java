package dev.tidepool.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private static final int CELLS = 2_000;
    private static final List<NodeInfo> FULL = Fleets.full();
    private static final Site P = Fleets.site(12);
    private static final Site SAME_ZONE = Fleets.site(3);
    private static final Site OTHER_ZONE = Fleets.site(1);

    private final Placement placement = new Placement(FULL, node -> true);
    private final Map<Integer, NodeInfo> byId = index(FULL);

    @Test
    void copiesInOneZoneGetTwoEachAndThreeMoreRacks() {
        for (long cell = 0; cell < CELLS; cell++) {
            List<Integer> members = placement.place(cell, P, SAME_ZONE);
            assertThat(count(byId, members, NodeInfo::site))
                    .hasSize(5)
                    .containsEntry(P, 2L)
                    .containsEntry(SAME_ZONE, 2L);
            assertThat(count(byId, members, node -> node.site().zone())).containsOnlyKeys("z0");
            assertThat(count(byId, members, NodeInfo::machine)).hasSize(7);
            assertThat(placement.place(cell, SAME_ZONE, P)).hasSameElementsAs(members);
        }
    }

    @Test
    void aCopysSmallRackBendsNoOtherRule() {
        Site small = Fleets.site(0);
        for (long cell = 0; cell < CELLS; cell++) {
            List<Integer> members = placement.place(cell, small, SAME_ZONE);
            assertThat(count(byId, members, NodeInfo::site))
                    .hasSizeGreaterThanOrEqualTo(5)
                    .containsEntry(SAME_ZONE, 2L);
            assertThat(count(byId, members, node -> node.site().zone())).containsOnlyKeys("z0");
            assertThat(count(byId, members, NodeInfo::machine)).hasSize(7);
            assertThat(placement.place(cell, SAME_ZONE, small)).hasSameElementsAs(members);
        }
    }

    @Test
    void copiesInTwoZonesGetAMajorityThatOutlivesEither() {
        List<Integer> members = placement.place(1, P, OTHER_ZONE);
        assertThat(count(byId, members, NodeInfo::site)).containsEntry(P, 2L).containsEntry(OTHER_ZONE, 2L);
        assertThat(count(byId, members, node -> node.site().zone())).isEqualTo(Map.of("z0", 2L, "z1", 2L, "z2", 3L));
    }

    @Test
    void copiesInOneRackKeepAMajorityThere() {
        assertThat(count(byId, placement.place(1, P, P), NodeInfo::site))
                .hasSize(4)
                .containsEntry(P, 4L);
    }

    @Test
    void racksOfOneNameInSeveralZonesAreDifferentRacks() {
        var renamed = new HashMap<Site, Site>();
        var racksOfZone = new HashMap<String, Integer>();
        Function<Site, Site> rename = site -> renamed.computeIfAbsent(
                site, same -> new Site(site.zone(), "r" + racksOfZone.merge(site.zone(), 1, Integer::sum)));
        var sharingNames = new Placement(
                FULL.stream()
                        .map(node ->
                                new NodeInfo(node.name(), rename.apply(node.site()), node.machine(), node.address()))
                        .toList(),
                node -> true);
        for (long cell = 0; cell < CELLS; cell++) {
            assertThat(sharingNames.place(cell, rename.apply(P), rename.apply(SAME_ZONE)))
                    .hasSameElementsAs(placement.place(cell, P, SAME_ZONE));
        }
    }

    @Test
    void systemCellsAreSpreadOverZones() {
        assertThat(count(byId, placement.spread(1), node -> node.site().zone()).values())
                .containsExactlyInAnyOrder(2L, 2L, 3L);
    }

    @Test
    void theOrderOfTheNodeListDoesNotMatter() {
        var reversed = new ArrayList<>(FULL);
        Collections.reverse(reversed);
        var other = new Placement(reversed, node -> true);
        for (long cell = 0; cell < CELLS; cell++) {
            assertThat(other.place(cell, P, OTHER_ZONE)).isEqualTo(placement.place(cell, P, OTHER_ZONE));
        }
    }

    @Test
    void takingInChangesPlacesAsBuildingAnewDoes() {
        Predicate<NodeInfo> usable = node -> !node.site().equals(P) && node.id() % 3 != 0;
        Placement changed = new Placement(FULL, node -> node.id() % 2 == 0)
                .with(FULL.stream().collect(Collectors.toMap(NodeInfo::id, usable::test)));
        var anew = new Placement(FULL.stream().filter(usable).toList(), node -> true);
        for (long cell = 0; cell < CELLS; cell++) {
            assertThat(changed.place(cell, P, SAME_ZONE)).isEqualTo(anew.place(cell, P, SAME_ZONE));
        }
        Placement empty = changed.with(FULL.stream().collect(Collectors.toMap(NodeInfo::id, node -> false)));
        assertThat(empty.canPlace()).isFalse();
        assertThat(changed.canPlace()).isTrue();
    }

    @Test
    void replacingANodeGivesTheCellThatWouldBePlacedWithoutIt() {
        int gone = FULL.stream()
                .filter(node -> node.site().equals(P))
                .findFirst()
                .orElseThrow()
                .id();
        var without = new Placement(FULL, node -> node.id() != gone);
        int moved = 0;
        for (long cell = 0; cell < CELLS; cell++) {
            List<Integer> members = placement.place(cell, P, SAME_ZONE);
            List<Integer> mustGo = members.contains(gone) ? List.of(gone) : List.of();
            moved += mustGo.size();
            assertThat(without.replace(cell, P, SAME_ZONE, members, mustGo, id -> true))
                    .hasSameElementsAs(without.place(cell, P, SAME_ZONE));
        }
        assertThat(moved).isBetween(CELLS / 28, CELLS * 10 / 84);
    }

    @Test
    void aCellWithNoSecondaryKeepsItsShapeThroughRepair() {
        for (Site former : List.of(P, SAME_ZONE, OTHER_ZONE)) {
            List<Integer> members = placement.place(7, P, former);
            for (int gone : members) {
                var without = new Placement(FULL, node -> node.id() != gone);
                assertThat(without.replace(7, P, null, members, List.of(gone), id -> true))
                        .isEqualTo(without.replace(7, P, former, members, List.of(gone), id -> true));
            }
        }
    }

    @Test
    void aMemberStaysWhenNothingCanReplaceIt() {
        List<NodeInfo> seven = Fleets.even(7);
        List<Integer> members = seven.stream().map(NodeInfo::id).toList();
        var six = new Placement(seven, node -> !node.name().equals("n0"));
        assertThat(six.canPlace()).isFalse();
        assertThat(six.replace(1, P, P, members, members.subList(0, 1), id -> true))
                .isEqualTo(members);
    }

    @Test
    void onAnySmallClusterNoSetOfSevenIsBetterAndNoRackHoldsAnAvoidableMajority() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 1_000; round++) {
            var nodes = new ArrayList<NodeInfo>();
            int racks = random.nextInt(1, 8);
            int machinesPerRack = random.nextInt(1, 4);
            boolean oneMachine = random.nextInt(4) == 0;
            for (int n = random.nextInt(7, 12); n > 0; n--) {
                int rack = random.nextInt(racks);
                String machine = oneMachine ? "m" : rack + "-" + random.nextInt(machinesPerRack);
                nodes.add(Fleets.node(n, Fleets.site(rack), machine));
            }
            var small = new Placement(nodes, node -> true);
            Map<Integer, NodeInfo> labels = index(nodes);
            Site a = Fleets.site(random.nextInt(racks + 1));
            Site b = Fleets.site(random.nextInt(racks + 1));
            List<Integer> members = small.place(round, a, b);
            assertThat(members).doesNotHaveDuplicates();
            for (List<Integer> other : setsOfSeven(nodes)) {
                assertThat(small.isBetter(a, b, other, members)).isFalse();
                if (!a.equals(b)
                        && Collections.max(count(labels, other, NodeInfo::site).values()) < 4) {
                    assertThat(Collections.max(
                                    count(labels, members, NodeInfo::site).values()))
                            .isLessThan(4);
                }
            }
        }
    }

    private static List<List<Integer>> setsOfSeven(List<NodeInfo> nodes) {
        var sets = new ArrayList<List<Integer>>();
        for (int mask = 0; mask < 1 << nodes.size(); mask++) {
            if (Integer.bitCount(mask) == 7) {
                sets.add(BitSet.valueOf(new long[] {mask}).stream()
                        .mapToObj(n -> nodes.get(n).id())
                        .toList());
            }
        }
        return sets;
    }

    private static Map<Integer, NodeInfo> index(List<NodeInfo> nodes) {
        return nodes.stream().collect(Collectors.toMap(NodeInfo::id, node -> node));
    }

    private static <K> Map<K, Long> count(
            Map<Integer, NodeInfo> byId, List<Integer> members, Function<NodeInfo, K> label) {
        return members.stream().map(byId::get).collect(Collectors.groupingBy(label, Collectors.counting()));
    }
}
