package dev.tidepool.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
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

    /** Prints the figures of docs/rollout.md. */
    public static void main(String[] arguments) {
        List<NodeInfo> nodes = Fleets.full();
        List<List<Integer>> cells = cells(nodes, 2_000_000);
        var placement = new Placement(nodes, node -> true);
        new SplittableRandom(3).longs(4_096).forEach(shard -> cells.add(placement.spread(shard)));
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
        var left = new ArrayList<>(units.keySet());
        var sizes = new ArrayList<Integer>();
        long startNs = System.nanoTime();
        for (int most = 1; ; most = Integer.MAX_VALUE) {
            List<String> step = planner.nextStep(left, unit -> units.getOrDefault(unit, List.of()), most);
            if (!left.removeAll(step)) {
                break;
            }
            sizes.add(step.size());
        }
        System.out.println(title + ": " + sizes.size() + " steps, " + left.size() + " units that cannot stop, "
                + (System.nanoTime() - startNs) / 1_000_000 + " ms; " + sizes);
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
