package dev.tidepool.server.monitor;

import dev.tidepool.inspect.Impact;
import dev.tidepool.inspect.Opinion;
import dev.tidepool.inspect.Roll;
import dev.tidepool.inspect.Vitals;
import dev.tidepool.limits.Resource;
import dev.tidepool.metrics.Histogram;
import dev.tidepool.node.Node;
import dev.tidepool.placement.Flaws.Flaw;
import dev.tidepool.repair.Repair;
import dev.tidepool.roster.LastBackup;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.Roster;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.gateway.http.TokenDoorman;
import dev.tidepool.store.LogStore;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.TransportTimes;
import dev.tidepool.volumes.Waits;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A copy of one node's counts, taken on its loop. */
record Reading(
        NodeInfo self,
        @Nullable String notServing,
        Vitals vitals,
        Impact unseated,
        Map<Flaw, Long> flawed,
        int nodes,
        Opinion opinion,
        Roll roll,
        List<RequestCount> requests,
        Repair.Pace pace,
        long cellsAwaitingVouch,
        long cellsLost,
        Waits waits,
        Histogram syncTimes,
        long syncLagNs,
        long setAsideBytes,
        long logBytes,
        boolean full,
        Map<Denial, Long> denials,
        Map<Denial, Long> lockouts,
        @Nullable Long soonestExpiry,
        long lastBackupSeconds,
        List<Long> usedPercents) {

    static void take(NodeProcess process, Consumer<Reading> done) {
        Node node = process.node();
        LogStore store = process.store();
        node.inspection()
                .recentVitals(vitals -> done.accept(new Reading(
                        node.roster().self(),
                        whyNotServing(process),
                        vitals,
                        node.inspection().unseatedCells(),
                        node.inspection().flawedCells(),
                        node.roster().view().nodeIds().size(),
                        node.inspection().opinion(),
                        Roll.of(node.roster().view()),
                        node.requestCounts(),
                        node.repair().pace(),
                        node.repair().cellsAwaitingVouch(),
                        node.repair().cellsLost(),
                        node.inspection().waits(),
                        store.syncTimes(),
                        store.syncLagNs(),
                        process.setAside().bytes(),
                        store.logBytes(),
                        node.limits().refusesGrowth(),
                        node.access().refusals().sinceStart(),
                        node.access().refusals().lockoutsSinceStart(),
                        node.access().soonestExpiry(),
                        LastBackup.secondsIn(node.roster().view()),
                        Resource.ALL.stream().map(node.limits()::usedPercent).toList())));
    }

    /** Being cut off is no reason: the volumes on its side of the cut need this node more than ever. */
    static @Nullable String whyNotServing(NodeProcess process) {
        Roster roster = process.node().roster();
        if (roster.refusal() != null) {
            return roster.refusal();
        }
        if (!roster.ready()) {
            return "this node has no roster yet: the cluster is not founded, or no other node answers";
        }
        long latelyNs = process.loop().nowNs() - TransportTimes.REJECTION_KEPT_NS;
        if (process.node().health().cutOff() && process.node().rpc().refusals().since(latelyNs) != null) {
            return "the other nodes refuse this node's key: give it the current cluster file";
        }
        if (!roster.gossip().caughtUp()) {
            return TokenDoorman.NOT_CAUGHT_UP;
        }
        return roster.view().role(roster.self().id()) == NodeRole.REMOVED
                ? "this node has been removed"
                : process.store().fault();
    }
}
