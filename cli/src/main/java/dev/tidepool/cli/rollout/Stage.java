package dev.tidepool.cli.rollout;

import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/** A part of the fleet that is changed and watched before the next is touched. */
record Stage(String name, List<Unit> units) {
    /** The first racks, the rest of their zone, and then each other zone. */
    static List<Stage> of(List<Unit> units, List<Site> firstRacks) {
        String firstZone = firstRacks.get(0).zone();
        String racks = firstRacks.stream().map(Site::rack).sorted().collect(Collectors.joining(" and "));
        var byName = new LinkedHashMap<String, List<Unit>>();
        List<Unit> inOrder = units.stream()
                .sorted(Comparator.comparing((Unit unit) -> !firstRacks.contains(unit.site()))
                        .thenComparing(unit -> !unit.site().zone().equals(firstZone)))
                .toList();
        for (Unit unit : inOrder) {
            String name = firstRacks.contains(unit.site())
                    ? (firstRacks.size() == 1 ? "rack " : "racks ") + racks
                    : "zone " + unit.site().zone();
            byName.computeIfAbsent(name, first -> new ArrayList<>()).add(unit);
        }
        return byName.entrySet().stream()
                .map(stage -> new Stage(stage.getKey(), stage.getValue()))
                .toList();
    }
}
