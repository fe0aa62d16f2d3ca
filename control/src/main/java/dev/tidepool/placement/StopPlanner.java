package dev.tidepool.placement;

import dev.tidepool.cell.Seat;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds large sets of nodes that can stop together, from where the cells are. It takes about 50 bytes for a cell. */
public final class StopPlanner {
    private final Map<Integer, Cells> byNode = new HashMap<>();
    private final int mostStopped;
    private int cells;

    private static final class Cells {
        int[] numbers = new int[16];
        int size;
    }

    /** @param slack how many more members each cell must be able to lose during a step */
    public StopPlanner(int slack) {
        mostStopped = Seat.PER_CELL - Seat.MAJORITY - slack;
    }

    /**
     * Where a change goes first: two racks of the smallest zone that has two, so that some cells have a majority on
     * them. They are of middle size, since the smallest may carry too little to show a fault.
     */
    public static List<Site> firstRacks(List<Site> sitesOfNodes) {
        Map<Site, Long> racks =
                sitesOfNodes.stream().collect(Collectors.groupingBy(site -> site, Collectors.counting()));
        List<Site> zone = racks.keySet().stream()
                .sorted(Comparator.<Site, Long>comparing(racks::get).thenComparing(Site::rack))
                .collect(Collectors.groupingBy(Site::zone, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .min(Comparator.comparing((List<Site> each) -> each.size() < 2)
                        .thenComparingLong(
                                each -> each.stream().mapToLong(racks::get).sum()))
                .orElseThrow();
        return zone.stream().skip(Math.max(0, zone.size() / 2 - 1)).limit(2).toList();
    }

    public void addCell(List<Integer> members) {
        for (int node : members) {
            Cells held = byNode.computeIfAbsent(node, first -> new Cells());
            if (held.size == held.numbers.length) {
                held.numbers = Arrays.copyOf(held.numbers, held.size + held.size / 2);
            }
            held.numbers[held.size++] = cells;
        }
        cells++;
    }

    /** Takes each unit that still fits, in the order given. The step is empty only if no unit can stop even alone. */
    public <U> List<U> nextStep(List<U> units, Function<U, List<Integer>> nodesOf, int mostUnits) {
        var stopped = new byte[cells];
        var step = new ArrayList<U>();
        for (int i = 0; i < units.size() && step.size() < mostUnits; i++) {
            if (tryToStop(nodesOf.apply(units.get(i)), stopped)) {
                step.add(units.get(i));
            }
        }
        return step;
    }

    /** The share of the cells that have a majority among these nodes, and so fail if they do. */
    public double shareDecidedBy(Collection<Integer> nodes) {
        var members = new byte[cells];
        long decided = 0;
        for (int node : nodes) {
            Cells held = byNode.get(node);
            for (int i = 0; held != null && i < held.size; i++) {
                decided += ++members[held.numbers[i]] == Seat.MAJORITY ? 1 : 0;
            }
        }
        return (double) decided / Math.max(1, cells);
    }

    /** Changes the counts only if all the nodes fit. */
    private boolean tryToStop(List<Integer> nodes, byte[] stopped) {
        Cells held = nodes.isEmpty() ? null : byNode.get(nodes.get(0));
        int counted = 0;
        for (; held != null && counted < held.size && stopped[held.numbers[counted]] < mostStopped; counted++) {
            stopped[held.numbers[counted]]++;
        }
        boolean fits = (held == null || counted == held.size)
                && (nodes.size() <= 1 || tryToStop(nodes.subList(1, nodes.size()), stopped));
        while (!fits && held != null && counted > 0) {
            stopped[held.numbers[--counted]]--;
        }
        return fits;
    }
}
