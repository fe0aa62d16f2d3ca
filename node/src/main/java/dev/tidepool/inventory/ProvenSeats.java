package dev.tidepool.inventory;

import dev.tidepool.consensus.Standing;
import dev.tidepool.roster.RosterView;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The digest of the seats that a roster takes for proven. It is kept, as a search should not read 2,800 nodes' entries. */
final class ProvenSeats {
    private final RosterView roster;
    private final Map<Integer, Long> byNode = new HashMap<>();
    private long asOfChanges = -1;

    ProvenSeats(RosterView roster) {
        this.roster = roster;
    }

    long digestWithout(Set<Integer> silent) {
        if (asOfChanges != roster.changes()) {
            asOfChanges = roster.changes();
            byNode.clear();
            roster.nodeIds().forEach(node -> byNode.put(node, digestOf(node)));
        }
        return byNode.entrySet().stream()
                .filter(node -> !silent.contains(node.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private long digestOf(int node) {
        var standings = new HashMap<>(roster.standings(node).byIncarnation());
        standings.putIfAbsent(roster.incarnation(node), Standing.INTACT);
        return Findings.Seats.digestOf(standings.entrySet().stream()
                .map(each -> new Findings.Seats(node, each.getKey(), each.getValue()))
                .toList());
    }
}
