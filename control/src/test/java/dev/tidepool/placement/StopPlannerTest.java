package dev.tidepool.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class StopPlannerTest {
    @Test
    void everyStepLeavesEachCellItsSlackAndCouldTakeNoFurtherNode() {
        List<NodeInfo> nodes = Fleets.even(200);
        List<List<Integer>> cells = cells(nodes, 2_000);
        var left = new ArrayList<>(nodes.stream().map(NodeInfo::id).toList());
        var planner = new StopPlanner(1);
        cells.forEach(planner::addCell);

        while (!left.isEmpty()) {
            var step = new HashSet<>(planner.nextStep(left, List::of, Integer.MAX_VALUE));
            assertThat(left.removeAll(step)).isTrue();
            assertThat(cells).allMatch(cell -> stopped(cell, step) <= 2);
            var atLimit = new HashSet<Integer>();
            cells.stream().filter(cell -> stopped(cell, step) == 2).forEach(atLimit::addAll);
            assertThat(left).allMatch(atLimit::contains);
        }
    }

    @Test
    void aMachineThatDoesNotFitTakesNoRoomFromTheOthers() {
        var planner = new StopPlanner(1);
        planner.addCell(List.of(1, 2, 3, 4, 5, 6, 7));
        List<List<Integer>> machines = List.of(List.of(1, 2, 3), List.of(4, 8, 5), List.of(6), List.of(9));

        assertThat(planner.nextStep(machines, Function.identity(), 9)).containsExactly(List.of(4, 8, 5), List.of(9));
        assertThat(planner.nextStep(machines, Function.identity(), 1)).containsExactly(List.of(4, 8, 5));
    }

    @Test
    void theFirstRacksOfTheLargestFleetDecideSomeCellsButUnderOnePercent() {
        List<NodeInfo> nodes = Fleets.full();
        var planner = new StopPlanner(1);
        cells(nodes, 20_000).forEach(planner::addCell);

        assertThat(planner.shareDecidedBy(ids(stages(nodes).get(0)))).isStrictlyBetween(0.0, 0.01);
        assertThat(planner.shareDecidedBy(ids(nodes))).isOne();
    }

    /** Prints the figures of journal/staged-rollout.md. */
    public static void main(String[] arguments) {
        List<NodeInfo> nodes = Fleets.full();
        List<List<Integer>> cells = cells(nodes, 2_000_000);
        var placement = new Placement(nodes, node -> true);
        new SplittableRandom(3).longs(4_096).forEach(shard -> cells.add(placement.spread(shard)));
        var reached = new HashSet<Integer>();
        var whole = new StopPlanner(1);
        cells.forEach(whole::addCell);
        for (List<NodeInfo> stage : stages(nodes)) {
            reached.addAll(ids(stage));
            long seated =
                    cells.stream().filter(cell -> stopped(cell, reached) > 0).count();
            System.out.printf(
                    "%d nodes decide %.2f%% of the cells, and sit in %.1f%%%n",
                    reached.size(), 100 * whole.shareDecidedBy(reached), 100.0 * seated / cells.size());
        }
        for (int slack = 0; slack <= 2; slack++) {
            var planner = new StopPlanner(slack);
            cells.forEach(planner::addCell);
            print("slack " + slack + ", by node", planner, nodes, NodeInfo::name);
            print("slack " + slack + ", by machine", planner, nodes, NodeInfo::machine);
        }
    }

    private static void print(String title, StopPlanner planner, List<NodeInfo> nodes, Function<NodeInfo, String> by) {
        var units = nodes.stream()
                .collect(Collectors.groupingBy(
                        by, LinkedHashMap::new, Collectors.mapping(NodeInfo::id, Collectors.toList())));
        var steps = new ArrayList<Integer>();
        int most = 1;
        int stuck = 0;
        for (List<NodeInfo> stage : stages(nodes)) {
            var left = new ArrayList<>(stage.stream().map(by).distinct().toList());
            int count = 0;
            while (left.removeAll(planner.nextStep(left, unit -> units.getOrDefault(unit, List.of()), most))) {
                most = Integer.MAX_VALUE;
                count++;
            }
            steps.add(count);
            stuck += left.size();
        }
        System.out.println(title + ": steps by stage " + steps + ", and " + stuck + " units that cannot stop");
    }

    private static List<List<NodeInfo>> stages(List<NodeInfo> nodes) {
        List<Site> first =
                StopPlanner.firstRacks(nodes.stream().map(NodeInfo::site).toList());
        Function<Site, String> order = site ->
                first.contains(site) ? "0" : site.zone().equals(first.get(0).zone()) ? "1" : "2" + site.zone();
        return List.copyOf(nodes.stream()
                .collect(Collectors.groupingBy(order.compose(NodeInfo::site), TreeMap::new, Collectors.toList()))
                .values());
    }

    private static List<Integer> ids(List<NodeInfo> nodes) {
        return nodes.stream().map(NodeInfo::id).toList();
    }

    private static long stopped(List<Integer> cell, Set<Integer> step) {
        return cell.stream().filter(step::contains).count();
    }

    private static List<List<Integer>> cells(List<NodeInfo> nodes, int count) {
        var placement = new Placement(nodes, node -> true);
        var random = new SplittableRandom(2);
        var cells = new ArrayList<List<Integer>>();
        while (cells.size() < count) {
            int[] pair = Fleets.pair(random);
            cells.add(placement.place(random.nextLong(), Fleets.site(pair[0]), Fleets.site(pair[1])));
        }
        return cells;
    }
}
