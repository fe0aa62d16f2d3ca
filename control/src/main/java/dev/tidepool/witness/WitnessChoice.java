package dev.tidepool.witness;

import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.Roster;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** Picks a node's witnesses: enough in its zone to confirm it with three missing, and enough beyond to expose a restored zone. */
final class WitnessChoice {
    /** Three must confirm, with three missing. */
    private static final int IN_ZONE = 6;

    private static final int IN_ALL = 9;

    /** Nobody waits for a drained node, so as a word from outside it is worth no more than a node of the own zone. */
    private static final int NOT_AWAITED = 1 << 10;

    private WitnessChoice() {}

    static List<Integer> of(Roster roster, IntPredicate dead) {
        return of(
                roster.self(),
                roster.view().nodes(),
                dead,
                node -> roster.view().role(node) != NodeRole.ACTIVE);
    }

    static List<Integer> of(NodeInfo self, List<NodeInfo> nodes, IntPredicate dead, IntPredicate leaving) {
        // Neighbours in a fixed order would share their witnesses, and one cut could then hide them all.
        List<NodeInfo> candidates = nodes.stream()
                .filter(node -> node.id() != self.id())
                .map(node -> new Ranked(node, Names.hash(self.name() + "\0" + node.name())))
                .sorted(Comparator.comparingLong(Ranked::rank))
                .map(Ranked::node)
                .toList();
        var chosen = new ArrayList<NodeInfo>();
        long alive = candidates.stream().filter(node -> !dead.test(node.id())).count();
        // A small zone keeps its dead nodes, which may return, so live ones are added for them.
        while (chosen.size() < Math.min(IN_ALL, candidates.size())
                || chosen.stream().filter(node -> !dead.test(node.id())).count() < Math.min(IN_ALL, alive)) {
            boolean nearby = chosen.size() < IN_ZONE;
            boolean spare = chosen.size() >= IN_ALL;
            NodeInfo best = candidates.get(0);
            int leastCost = Integer.MAX_VALUE;
            for (int i = 0; i < candidates.size() && leastCost > 0; i++) {
                NodeInfo node = candidates.get(i);
                int cost = chosen.contains(node) || (spare && dead.test(node.id()))
                        ? Integer.MAX_VALUE
                        : cost(self, node, nearby, chosen, dead)
                                + (!nearby && leaving.test(node.id()) ? NOT_AWAITED : 0);
                if (cost < leastCost) {
                    best = node;
                    leastCost = cost;
                }
            }
            chosen.add(best);
        }
        return chosen.stream().map(NodeInfo::id).toList();
    }

    /** Nodes of one machine are restored together, and so may be a zone, even one that is cut off from the others. */
    private static int cost(NodeInfo self, NodeInfo node, boolean nearby, List<NodeInfo> chosen, IntPredicate dead) {
        int cost = dead.test(node.id()) ? 1 << 9 : 0;
        cost += node.machine().equals(self.machine()) ? 1 << 11 : 0;
        cost += node.site().zone().equals(self.site().zone()) == nearby ? 0 : 1 << 10;
        cost += node.site().equals(self.site()) ? 1 : 0;
        for (NodeInfo other : chosen) {
            cost += other.machine().equals(node.machine()) ? 1 << 4 : 0;
            cost += other.site().equals(node.site()) ? 1 : 0;
        }
        return cost;
    }

    private record Ranked(NodeInfo node, long rank) {}
}
