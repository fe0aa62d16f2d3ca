package dev.tidepool.inspect;

import dev.tidepool.access.RecentLines;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.Protocol;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far an upgrade has come.
 *
 * @param protocol the level that is on
 * @param latestProtocol the highest that the program which made this report has
 * @param releases how many nodes run each
 * @param oldNodes those that lack the latest level
 * @param awaitedNodes others that keep the level from rising, since they do not answer
 * @param oldCallers some of the agents, Java clients and commands that were lately heard, and lack the latest level
 * @param advice what stands in the way and what to do, in sentences; empty if nothing is left to do
 */
public record UpgradeStatus(
        int protocol,
        int latestProtocol,
        boolean held,
        Map<String, Integer> releases,
        List<String> oldNodes,
        List<String> awaitedNodes,
        List<String> oldCallers,
        List<String> advice) {

    /** Whether the latest level is on, and every node has it. Callers may lack it even so. */
    public boolean finished() {
        return protocol >= latestProtocol && oldNodes.isEmpty();
    }

    /** Whether some agent, Java client or command is refused for its release. */
    boolean shutsCallersOut() {
        return protocol >= latestProtocol && !oldCallers.isEmpty();
    }

    /** Each node's own answer, or else what was last gossiped of it. A node that has never run has none. */
    static Map<Integer, NodeVersion> versions(Roll roll, Sighting sighting) {
        var versions = new HashMap<>(roll.versions());
        for (Vitals vitals : sighting.vitals()) {
            NodeVersion own = NodeVersion.parse(vitals.facts().text(Fact.VERSION));
            if (own != null) {
                versions.put(vitals.node(), own);
            }
        }
        return versions;
    }

    static UpgradeStatus of(Roll roll, Sighting sighting) {
        Map<Integer, NodeVersion> versions = versions(roll, sighting);
        var answering = new HashSet<Integer>();
        sighting.vitals().forEach(vitals -> answering.add(vitals.node()));
        boolean pending = roll.protocol() < Protocol.LATEST;
        var releases = new TreeMap<String, Integer>();
        var old = new ArrayList<Integer>();
        var awaited = new ArrayList<Integer>();
        for (NodeInfo node : roll.nodes()) {
            NodeVersion version = versions.get(node.id());
            releases.merge(version == null ? "unknown" : version.release(), 1, Integer::sum);
            if (version != null && !version.hasLatest()) {
                old.add(node.id());
            } else if (pending && !answering.contains(node.id())) {
                awaited.add(node.id());
            }
        }
        List<String> oldNodes = roll.names(old);
        List<String> awaitedNodes = roll.names(awaited);
        boolean held = pending && roll.upgradeHeld();
        List<String> callers = sighting.lines(Fact.OLD_CALLERS);
        var advice =
                new ArrayList<>(pending ? whilePending(roll.protocol(), oldNodes, awaitedNodes) : onceOn(oldNodes));
        if (!callers.isEmpty()) {
            advice.add("Callers of an earlier release, heard in the last " + RecentLines.KEPT_MINUTES
                    + " minutes, include: " + String.join(", ", callers) + ". Upgrade them."
                    + (pending ? " Those before 0.8.0 are refused." : " They are refused, and cannot fail over.")
                    + " `tidepool upgrade callers` lists them all.");
        }
        return new UpgradeStatus(
                roll.protocol(), Protocol.LATEST, held, releases, oldNodes, awaitedNodes, callers, advice);
    }

    private static List<String> whilePending(int level, List<String> old, List<String> awaited) {
        var advice = new ArrayList<String>();
        advice.add("The new messages and stored forms of " + NodeVersion.OWN.release()
                + " are not on yet, so any node can still go back.");
        if (!old.isEmpty()) {
            advice.add("Still to upgrade: " + Words.some(old) + ".");
        }
        if (!awaited.isEmpty()) {
            advice.add("Every node must answer: start " + Words.some(awaited)
                    + ", or `tidepool remove` what is gone for good.");
        }
        if (level < Protocol.OLDEST) {
            advice.add("Until the level has risen to " + Protocol.OLDEST
                    + ", nothing is repaired and no credential is answered.");
        }
        advice.add("Once every node, agent and Java client is upgraded, run `tidepool upgrade finish`.");
        return advice;
    }

    private static List<String> onceOn(List<String> old) {
        return old.isEmpty()
                ? List.of()
                : List.of("Too old for this cluster, and counted as down: " + Words.some(old) + ". Install "
                        + NodeVersion.OWN.release() + " there.");
    }
}
