package dev.tidepool.inspect;

import dev.tidepool.cell.Seat;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A copy of what the roster says of the nodes, from which reports can be made on any thread. */
public record Roll(
        List<NodeInfo> nodes,
        Set<Integer> draining,
        boolean repairStopped,
        int protocol,
        boolean upgradeHeld,
        Map<Integer, NodeVersion> versions) {
    public static Roll of(RosterView roster) {
        var draining = new HashSet<>(roster.nodeIds());
        draining.removeIf(node -> roster.role(node) != NodeRole.DRAINING);
        var versions = new HashMap<Integer, NodeVersion>();
        roster.nodeIds().forEach(node -> versions.computeIfAbsent(node, roster::version));
        return new Roll(
                roster.nodes(), draining, roster.repairStopped(), roster.protocol(), roster.upgradeHeld(), versions);
    }

    List<String> names(Collection<Integer> ids) {
        var wanted = new HashSet<>(ids);
        return nodes.stream()
                .filter(node -> wanted.contains(node.id()))
                .map(NodeInfo::name)
                .sorted()
                .toList();
    }

    /** What a survey could not see, in sentences. */
    List<String> blindSpots(Sighting sighting) {
        var silent = new HashSet<Integer>();
        nodes.forEach(node -> silent.add(node.id()));
        sighting.vitals().forEach(vitals -> silent.remove(vitals.node()));
        var spots = new ArrayList<String>();
        if (!silent.isEmpty()) {
            spots.add("No answer from " + silent.size() + " of " + nodes.size() + " nodes: " + Words.some(names(silent))
                    + ". They are counted as gone, but may be running beyond a cut.");
        }
        if (silent.size() >= Seat.PER_CELL) {
            spots.add("Cells whose members are all among the silent nodes may be missing from the counts.");
        }
        List<Integer> faulty = sighting.nodesThat(own -> own.diskFault() != null);
        if (!faulty.isEmpty() && faulty.size() + silent.size() >= Seat.PER_CELL) {
            spots.add("Nodes whose disks fail count no cells, so some may be missing: " + Words.some(names(faulty))
                    + ".");
        }
        if (sighting.listedVolumes() == null) {
            spots.add("A part of the catalog gave no count, so nothing shows that every volume was counted.");
        }
        if (!sighting.uncounted().isEmpty()) {
            spots.add(
                    "The counts are too low: " + Words.some(names(sighting.uncounted())) + " did not finish counting.");
        }
        List<Integer> holdingMoves = sighting.nodesThat(own -> own.facts().number(Fact.STALLED_MOVES, 0) > 0);
        if (!holdingMoves.isEmpty()) {
            spots.add("Cells that have left " + Words.some(names(holdingMoves))
                    + " may be missing from the counts: those nodes cannot hand them to their new members."
                    + " Keep them running, and look for a cut.");
        }
        return spots;
    }
}
