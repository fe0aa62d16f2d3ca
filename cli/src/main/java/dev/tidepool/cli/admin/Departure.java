package dev.tidepool.cli.admin;

import dev.tidepool.cli.console.Console;
import dev.tidepool.placement.Demand;
import dev.tidepool.placement.Flaws;
import dev.tidepool.placement.Flaws.Flaw;
import dev.tidepool.placement.Placement;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.topology.Words;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Foresees where cells will be without some nodes. It places sample cells, so the nodes have nothing to count. */
public final class Departure {
    /** About one for each pair of a large fleet's racks. */
    private static final int SAMPLES = 2_000;

    private static final int SHARD_SAMPLES = 50;

    private Departure() {}

    /** Names the servers' racks that would have no node, and each flaw that would come to cells that need not have it today. */
    public static void warn(Operator operator, List<NodeInfo> leaving, Console console) {
        operator.fromRoster(roster -> warnings(roster, Set.copyOf(leaving))).forEach(console::note);
    }

    static List<String> warnings(RosterView roster, Set<NodeInfo> leaving) {
        Predicate<NodeInfo> stays = node -> roster.role(node.id()) == NodeRole.ACTIVE && !leaving.contains(node);
        var warnings = new ArrayList<>(newFlaws(roster, leaving, stays));
        Set<Site> kept =
                roster.nodes().stream().filter(stays).map(NodeInfo::site).collect(Collectors.toSet());
        List<String> emptied = leaving.stream()
                .map(NodeInfo::site)
                .filter(rack -> roster.serversByRack().containsKey(rack) && !kept.contains(rack))
                .map(Site::fullName)
                .distinct()
                .sorted()
                .toList();
        if (!emptied.isEmpty()) {
            warnings.add("warning: without these nodes, no active node is beside the storage servers of "
                    + Words.some(emptied)
                    + ". Those servers cannot fail over while their rack is cut off. Add nodes there to prevent that.");
        }
        return warnings;
    }

    private static Collection<String> newFlaws(RosterView roster, Set<NodeInfo> leaving, Predicate<NodeInfo> stays) {
        var with = new Placement(roster.nodes(), stays.or(leaving::contains), Demand.of(roster));
        var without = new Placement(roster.nodes(), stays, Demand.of(roster));
        var flaws = new Flaws(roster.nodes());
        List<Site> racks = List.copyOf(roster.serversByRack().keySet());
        var random = new SplittableRandom(0);
        var warnings = new EnumMap<Flaw, String>(Flaw.class);
        for (int cell = 0; cell < SAMPLES && without.canPlace(); cell++) {
            List<Site> copies = cell < SHARD_SAMPLES || racks.isEmpty()
                    ? List.of()
                    : random.ints(2, 0, racks.size()).mapToObj(racks::get).toList();
            Set<Flaw> added = flaws.of(members(without, cell, copies, roster), copies);
            if (!added.isEmpty()) {
                added.removeAll(flaws.of(members(with, cell, copies, roster), copies));
            }
            added.forEach(flaw -> warnings.put(flaw, warning(flaw, copies)));
        }
        return warnings.values();
    }

    private static List<NodeInfo> members(Placement placement, long cell, List<Site> copies, RosterView roster) {
        List<Integer> ids =
                copies.isEmpty() ? placement.spread(cell) : placement.place(cell, copies.get(0), copies.get(1));
        return ids.stream().map(id -> Objects.requireNonNull(roster.node(id))).toList();
    }

    private static String warning(Flaw flaw, List<Site> copies) {
        String example = copies.isEmpty()
                ? "the catalog"
                : "any volumes in "
                        + String.join(
                                " and ",
                                copies.stream().map(Site::fullName).distinct().toList());
        return "warning: without these nodes, more cells " + flaw.words + ", such as those of " + example
                + ". Add nodes in their place to prevent that.";
    }
}
