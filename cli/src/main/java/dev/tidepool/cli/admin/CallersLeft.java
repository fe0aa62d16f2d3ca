package dev.tidepool.cli.admin;

import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import dev.tidepool.upgrade.OldCallers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Who may be shut out when the level rises. A storage server is known to be upgraded if its credential was lately heard,
 * and no caller of an earlier release was.
 *
 * @param unheardServers leaves out the barred ones, which are granted nothing anyway
 */
public record CallersLeft(List<String> oldCallers, List<String> unheardServers, List<String> silentNodes) {
    /** An idle agent asks some node every 45 s. Nodes remember an old caller for a minute longer than this. */
    private static final long LATELY_S = 120;

    public static CallersLeft seenBy(Operator operator) {
        List<NodeInfo> nodes = operator.members().nodes();
        // In this order, so that a server that is heard meanwhile cannot pass for an upgraded one.
        Holders holders = Holders.seenBy(nodes, operator);
        Map<String, OldCallers> byNode = operator.askAll(nodes, OldCallers.METHOD);
        var unheard = new TreeSet<>(operator.<List<String>>fromRoster(view -> view.servers().keySet().stream()
                .filter(server -> !view.barred(server))
                .toList()));
        holders.all().stream()
                .filter(holder -> holder.name() != null && holder.refused() == null && holder.quietS() <= LATELY_S)
                .forEach(holder -> unheard.remove(holder.name()));
        var silent = new TreeSet<>(holders.silent());
        silent.addAll(Operator.silentAmong(nodes, byNode));
        List<String> old = byNode.values().stream()
                .flatMap(heard -> heard.names().stream())
                .distinct()
                .sorted()
                .toList();
        return new CallersLeft(old, List.copyOf(unheard), List.copyOf(silent));
    }

    /** In sentences that say what to do. */
    public List<String> obstacles() {
        var obstacles = new ArrayList<String>();
        if (!oldCallers.isEmpty()) {
            obstacles.add("Upgrade these callers, and wait three minutes: " + Words.some(oldCallers) + ".");
        }
        if (!unheardServers.isEmpty()) {
            obstacles.add("No credential of these storage servers has been heard for two minutes: "
                    + Words.some(unheardServers) + ". Start them, or bar or remove those that are gone.");
        }
        if (!silentNodes.isEmpty()) {
            obstacles.add("Start or remove these nodes, which may have heard an older caller: "
                    + Words.some(silentNodes) + ".");
        }
        return obstacles;
    }
}
