package dev.tidepool.inspect;

import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.metrics.Histogram;
import dev.tidepool.repair.Census;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state of the cluster, by name. Its JSON is what {@code status --json} prints and the status page draws.
 *
 * @param seenFrom the node that made the survey, or null if the command made it itself
 * @param nodes in the order of zone, rack and name
 * @param cannotSee the limits of this report, in sentences
 */
public record StatusReport(
        @Nullable String seenFrom,
        boolean healthy,
        List<NodeStatus> nodes,
        Cells cells,
        Stuck stuck,
        RepairProgress repair,
        Failovers failovers,
        UpgradeStatus upgrade,
        List<String> cannotSee) {

    /** The most pressing thing about a node. */
    public enum Condition {
        UP,
        DRAINING,
        /** It holds seats from before a reboot, which have yet to be renewed. */
        REBOOTED,
        /** It answers here, but it cannot reach most nodes, or they cannot reach it. */
        CUT_OFF,
        DISK_FAULT,
        /** It runs a program that lacks the protocol level that is on, so its seats are being replaced. */
        OUTDATED,
        /** It is short of memory, disk or descriptors, and refuses growth. It still grants failovers. */
        FULL,
        /** It does not answer here, but the failure detector has not given it up. */
        SILENT,
        /** Silent, and repair waits for it to come back. */
        HELD,
        /** Silent, and its seats are being replaced. */
        DOWN
    }

    /** {@code seats} is null if the node does not answer, and {@code version} if it never has. */
    public record NodeStatus(
            String node,
            String zone,
            String rack,
            String machine,
            String address,
            @Nullable String version,
            boolean draining,
            Condition condition,
            @Nullable Long seats,
            @Nullable String diskFault,
            @Nullable String shortage,
            long setAsideBytes) {}

    /**
     * The cells of volumes and of the catalog.
     *
     * @param canLose at index n, the cells that can lose n more members and still commit, for n from 0 to 3
     */
    public record Cells(long total, long volumes, List<Long> canLose, long withoutQuorum) {}

    /**
     * What the cells without a quorum wait for.
     *
     * @param command frees those that {@code needVouch} counts
     * @param recoverCommand begins the recovery of those that {@code needRecovery} counts
     */
    public record Stuck(
            long needNodes,
            long needVouch,
            long needRecovery,
            List<String> awaitedNodes,
            @Nullable String command,
            @Nullable String recoverCommand,
            List<String> examples) {}

    /**
     * How repair is going.
     *
     * @param cellsShort the cells with fewer than seven voting members
     * @param queued cells to mend, or to check for a better place
     * @param swapped by the nodes that answer, since each started
     * @param divergent how often members held different states for one slot, which only a bug can cause
     */
    public record RepairProgress(
            boolean stopped, long cellsShort, long queued, long swapped, List<String> heldRacks, long divergent) {}

    /**
     * The waits of recent promotes, as their callers reported them.
     *
     * @param counts one for each bound, and one for the waits beyond the last
     * @param p50AtMostUs null if there were none, or it is beyond the last bound
     */
    public record Failovers(
            int minutes,
            long answered,
            long unanswered,
            @Nullable Long p50AtMostUs,
            @Nullable Long p99AtMostUs,
            List<Long> boundsUs,
            List<Long> counts) {}

    public static StatusReport of(@Nullable String seenFrom, Roll roll, Sighting sighting) {
        List<NodeStatus> nodes = nodes(roll, sighting);
        Impact impact = sighting.impact();
        List<Long> canLose = Count.BY_SLACK.stream().map(impact::get).toList();
        long withoutQuorum = impact.get(Count.STUCK_ALREADY);
        long total = withoutQuorum + canLose.stream().mapToLong(Long::longValue).sum();
        var stuck = new Stuck(
                impact.get(Count.NEEDS_NODES),
                impact.get(Count.NEEDS_VOUCH),
                impact.get(Count.NEEDS_RECOVERY),
                roll.names(impact.awaited),
                impact.toVouchFor.isEmpty() ? null : Words.vouchCommand(roll.names(impact.toVouchFor)),
                impact.get(Count.NEEDS_RECOVERY) == 0 ? null : Words.RECOVER_COMMAND,
                impact.examples());
        RepairProgress repair = repair(roll, sighting, nodes, total - impact.get(Count.SLACK_3));
        List<String> cannotSee = roll.blindSpots(sighting);
        boolean healthy = cannotSee.isEmpty()
                && repair.cellsShort() == 0
                && repair.divergent() == 0
                && nodes.stream()
                        .allMatch(node -> node.condition() == Condition.UP || node.condition() == Condition.DRAINING);
        return new StatusReport(
                seenFrom,
                healthy,
                nodes,
                new Cells(total, impact.get(Count.VOLUMES), canLose, withoutQuorum),
                stuck,
                repair,
                failovers(sighting),
                UpgradeStatus.of(roll, sighting),
                cannotSee);
    }

    private static List<NodeStatus> nodes(Roll roll, Sighting sighting) {
        Map<Integer, Vitals> byNode =
                sighting.vitals().stream().collect(Collectors.toMap(Vitals::node, vitals -> vitals));
        var judged = new HashMap<Integer, Condition>();
        sighting.opinion().held().forEach(node -> judged.put(node, Condition.HELD));
        sighting.opinion().down().forEach(node -> judged.put(node, Condition.DOWN));
        var badDisks = new HashSet<>(sighting.opinion().badDisk());
        Map<Integer, NodeVersion> versions = UpgradeStatus.versions(roll, sighting);
        var nodes = new ArrayList<NodeStatus>();
        for (NodeInfo node : roll.nodes()) {
            int id = node.id();
            Vitals vitals = byNode.get(id);
            boolean draining = roll.draining().contains(id);
            String fault = vitals != null && vitals.diskFault() != null
                    ? vitals.diskFault()
                    : badDisks.contains(id) ? "the disk is very slow" : null;
            NodeVersion version = versions.get(id);
            Condition condition;
            if (vitals == null) {
                condition = judged.getOrDefault(id, Condition.SILENT);
            } else if (version != null && version.protocol() < roll.protocol()) {
                condition = Condition.OUTDATED;
            } else if (fault != null) {
                condition = Condition.DISK_FAULT;
            } else if (vitals.cutOff() || judged.containsKey(id)) {
                condition = Condition.CUT_OFF;
            } else if (vitals.suspectSeats() > 0) {
                condition = Condition.REBOOTED;
            } else if (vitals.facts().number(Fact.FULL, 0) == 1) {
                condition = Condition.FULL;
            } else {
                condition = draining ? Condition.DRAINING : Condition.UP;
            }
            nodes.add(new NodeStatus(
                    node.name(),
                    node.site().zone(),
                    node.site().rack(),
                    node.machine(),
                    node.address(),
                    version == null ? null : version.release(),
                    draining,
                    condition,
                    vitals == null ? null : vitals.census().seats(),
                    fault,
                    vitals == null ? null : vitals.facts().text(Fact.SHORTAGE),
                    vitals == null ? 0 : vitals.facts().number(Fact.SET_ASIDE_BYTES, 0)));
        }
        nodes.sort(Comparator.comparing(NodeStatus::zone)
                .thenComparing(NodeStatus::rack)
                .thenComparing(NodeStatus::node));
        return nodes;
    }

    private static RepairProgress repair(Roll roll, Sighting sighting, List<NodeStatus> nodes, long cellsShort) {
        Census census = sighting.vitals().stream().map(Vitals::census).reduce(Census.EMPTY, Census::plus);
        List<String> heldRacks = nodes.stream()
                .filter(node -> node.condition() == Condition.HELD)
                .map(NodeStatus::rack)
                .distinct()
                .toList();
        return new RepairProgress(
                roll.repairStopped(), cellsShort, census.waiting(), census.swapped(), heldRacks, census.divergent());
    }

    private static Failovers failovers(Sighting sighting) {
        var waits = new Waits();
        sighting.vitals().forEach(vitals -> waits.add(vitals.recentWaits()));
        Histogram answered = waits.answered();
        return new Failovers(
                WaitLog.RECENT_MINUTES,
                answered.count(),
                waits.unanswered(),
                answered.atMostUs(50),
                answered.atMostUs(99),
                Histogram.BOUNDS_US,
                answered.counts());
    }
}
