package dev.tidepool.inspect;

import dev.tidepool.cell.Seat;
import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.metrics.Histogram;
import dev.tidepool.placement.Flaws.Flaw;
import dev.tidepool.repair.Census;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.topology.Words;
import dev.tidepool.volumes.Waits;
import dev.tidepool.witness.DiskCheck.Finding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state of the cluster, by name. Its JSON is what {@code status --json} prints and the status page draws.
 *
 * @param seenFrom the node that made the survey, or null if the command made it itself
 * @param surveyedAtMs when the survey began, since 1970. Nothing in the report is older
 * @param healthy whether every node is fit, every cell whole and spread over machines, and no client locked out. There may be advice even so
 * @param headline the most pressing finding, in a few words
 * @param nodes in the order of zone, rack and name
 * @param misplaced how many cells have each flaw, unless none has
 * @param fullestShardPercent how much of its room the catalog's fullest shard uses
 * @param rollbacks some of the records that clients have seen, and the cluster has forgotten
 * @param cannotSee the limits of this report, in sentences
 */
public record StatusReport(
        @Nullable String seenFrom,
        long surveyedAtMs,
        boolean healthy,
        String headline,
        List<Advice> advice,
        List<NodeStatus> nodes,
        Cells cells,
        Map<Flaw, Long> misplaced,
        OneCopy oneCopy,
        long fullestShardPercent,
        Stuck stuck,
        RepairProgress repair,
        Failovers failovers,
        UpgradeStatus upgrade,
        RefusedCallers refused,
        List<String> rollbacks,
        List<String> cannotSee) {

    /** A member that misses a tenth of its rounds is not the slack that it is counted as. */
    private static final int UNFIT_LOSS_PERCENT = 10;

    private static final Set<Condition> TAKE_SEATS = Set.of(Condition.UP, Condition.STARTING, Condition.REBOOTED);

    /** The most pressing thing about a node. */
    public enum Condition {
        UP,
        DRAINING,
        /** It votes, and has yet to open its port for HTTP and gRPC. */
        STARTING,
        /** It holds seats whose disk is not proven. {@link NodeStatus#disk} says why. */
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

    /**
     * {@code seats} and {@code disk} are null if the node does not answer, and {@code version} if it never has.
     *
     * @param twin the address of a process that was lately refused this node's name
     * @param relabelled how its labels differ from those that were listed when it lately started
     * @param badFiles what is wrong with the files that it was started with
     * @param narrowPathTo a node that it reaches with small datagrams, and not with full ones
     * @param lossPercent how many of its round trips its link has lately lost
     * @param quarantined the replicas that refuse all work, since the code threw on them
     * @param startedMs when its process started, since 1970 by its own clock
     * @param faults the bugs that the node has contained since it started
     */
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
            long setAsideBytes,
            @Nullable Finding disk,
            @Nullable String twin,
            @Nullable String relabelled,
            @Nullable String badFiles,
            @Nullable String narrowPathTo,
            long lossPercent,
            long quarantined,
            @Nullable String quarantinedExample,
            @Nullable Long startedMs,
            long faults) {
        public boolean answers() {
            return seats != null;
        }
    }

    /**
     * The cells of volumes and of the catalog.
     *
     * @param canLose at index n, the cells that can lose n more members and still commit, for n from 0 to 3
     */
    public record Cells(long total, long volumes, List<Long> canLose, long withoutQuorum) {}

    /** The volumes that have no secondary, and for how long at least the oldest has had none. */
    public record OneCopy(long volumes, long oldestS) {}

    /**
     * What the cells without a quorum wait for.
     *
     * @param needVouch those in which enough members answer, but too few disks are proven
     * @param command vouches for the disks that evidence cannot settle, if there are such
     * @param recoverCommand begins the recovery of the cells that are lost, or are left only in copied folders
     */
    public record Stuck(
            long needNodes,
            long needVouch,
            long needRecovery,
            List<String> awaitedNodes,
            @Nullable String command,
            @Nullable String recoverCommand,
            List<String> examples) {}

    /** What repair is doing about the cells that are short of members. */
    public enum RepairState {
        STOPPED,
        NOTHING_TO_MEND,
        /** Each of the cells lacks the quorum that a swap needs. */
        NEEDS_A_QUORUM,
        /** Fewer than seven nodes can take seats. */
        NEEDS_MORE_NODES,
        HOLDING_BACK,
        UNDER_WAY,
        WAITING
    }

    /**
     * How repair is going.
     *
     * @param holdEndsInS when it stops waiting for the held racks at the latest, if that is known
     * @param usableNodes those that can take seats
     * @param cellsShort the cells with fewer than seven voting members
     * @param queued those of them that a node has lined up for a swap
     * @param swapped by the nodes that answer, since each started
     * @param divergent how often members held different states for one slot, which only a bug can cause
     */
    public record RepairProgress(
            RepairState state,
            boolean stopped,
            long cellsShort,
            long queued,
            long swapped,
            List<String> heldRacks,
            @Nullable Long holdEndsInS,
            long usableNodes,
            long divergent) {}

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

    /**
     * Puts a survey into words.
     *
     * @param obstacles what the surveyor's own socket knows of why nodes do not answer, in sentences
     * @param nowMs the time of day at which the sighting was handed over
     */
    public static StatusReport of(
            @Nullable String seenFrom, Roll roll, Sighting sighting, List<String> obstacles, long nowMs) {
        List<NodeStatus> nodes = nodes(roll, sighting);
        Impact impact = sighting.impact();
        List<Long> canLose = Count.BY_SLACK.stream().map(impact::get).toList();
        long withoutQuorum = impact.get(Count.STUCK_ALREADY);
        long total = withoutQuorum + canLose.stream().mapToLong(Long::longValue).sum();
        UnprovenDisks unproven = unproven(nodes, roll, impact);
        var stuck = new Stuck(
                impact.get(Count.NEEDS_NODES),
                impact.get(Count.NEEDS_PROOF),
                impact.get(Count.NEEDS_RECOVERY),
                roll.names(impact.awaited),
                unproven.vouchCommand(),
                impact.get(Count.NEEDS_RECOVERY) == 0
                                && unproven.toRecoverFrom().isEmpty()
                        ? null
                        : Words.RECOVER_COMMAND,
                impact.examples());
        RepairProgress repair = repair(roll, sighting, nodes, total - impact.get(Count.SLACK_3));
        UpgradeStatus upgrade = UpgradeStatus.of(roll, sighting);
        RefusedCallers refused = RefusedCallers.of(sighting);
        var cells = new Cells(total, sighting.volumes(), canLose, withoutQuorum);
        List<String> cannotSee = roll.blindSpots(sighting);
        boolean whole = cannotSee.isEmpty() && repair.cellsShort() == 0;
        // A volume that is made or moved during the count can be missed. That is no ill health, but nor is it proof.
        boolean provenWhole = whole && sighting.countedAll();
        List<Advice> advice =
                Advisor.on(roll, nodes, provenWhole, stuck, unproven, repair, upgrade, obstacles, sighting);
        List<String> rollbacks = sighting.lines(Fact.ROLLBACKS);
        long quarantined = nodes.stream().mapToLong(NodeStatus::quarantined).sum();
        // With fewer than three machines, one must have a majority of every cell.
        boolean restsOnOneMachine = impact.flawed.containsKey(Flaw.MACHINE)
                && nodes.stream()
                                .filter(node -> !node.draining())
                                .map(NodeStatus::machine)
                                .distinct()
                                .count()
                        > 2;
        boolean healthy = whole
                && !restsOnOneMachine
                && quarantined == 0
                && repair.divergent() == 0
                && nodes.stream()
                        .allMatch(node -> node.narrowPathTo() == null && node.lossPercent() < UNFIT_LOSS_PERCENT)
                && nodes.stream()
                        .allMatch(node -> node.condition() == Condition.UP || node.condition() == Condition.DRAINING);
        boolean shutsOut = refused.requests() > 0 || upgrade.shutsCallersOut();
        String headline = healthy && shutsOut
                ? "Every cell is whole, but callers are refused"
                : headline(healthy, healthy || sighting.countedAll(), cells, stuck, quarantined, advice);
        return new StatusReport(
                seenFrom,
                nowMs - sighting.ageMs(),
                healthy && !shutsOut && rollbacks.isEmpty(),
                rollbacks.isEmpty() ? headline : "The cluster has forgotten decisions",
                advice,
                nodes,
                cells,
                impact.flawed,
                sighting.oneCopy(),
                sighting.fullestShardPercent(),
                stuck,
                repair,
                failovers(sighting),
                upgrade,
                refused,
                rollbacks,
                cannotSee);
    }

    private static String headline(
            boolean healthy, boolean counted, Cells cells, Stuck stuck, long quarantined, List<Advice> advice) {
        if (cells.withoutQuorum() > 0) {
            return Words.count(cells.withoutQuorum(), "cell") + " cannot commit"
                    + (stuck.needRecovery() == 0 ? "" : ", " + Words.number(stuck.needRecovery()) + " lost");
        }
        if (quarantined > 0) {
            return "A bug has taken out " + Words.count(quarantined, "replica");
        }
        if (!counted) {
            return "Not all cells could be counted";
        }
        if (!healthy) {
            return "Degraded, but every cell in sight can commit";
        }
        return advice.isEmpty() ? "All is well" : "Every cell is whole, but take note";
    }

    private static UnprovenDisks unproven(List<NodeStatus> nodes, Roll roll, Impact impact) {
        var wanted = new HashSet<>(roll.names(impact.unproven));
        return new UnprovenDisks(
                nodes.stream()
                        .filter(node -> wanted.contains(node.node()) && node.disk() != null)
                        .collect(Collectors.toMap(NodeStatus::node, node -> Objects.requireNonNull(node.disk()))),
                roll.nodes(),
                !roll.names(impact.awaited).isEmpty());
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
            Facts facts = vitals == null ? Facts.NONE : vitals.facts();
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
            } else if (facts.number(Fact.FULL, 0) == 1) {
                condition = Condition.FULL;
            } else if (facts.number(Fact.OPENING_API, 0) == 1) {
                condition = Condition.STARTING;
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
                    facts.text(Fact.SHORTAGE),
                    facts.number(Fact.SET_ASIDE_BYTES, 0),
                    vitals == null ? null : vitals.disk(),
                    facts.text(Fact.TWIN),
                    facts.text(Fact.RELABELLED),
                    facts.text(Fact.BAD_FILES),
                    narrowPathTo(roll, facts),
                    facts.number(Fact.LINK_LOSS, 0),
                    facts.number(Fact.QUARANTINED, 0),
                    facts.text(Fact.QUARANTINED_EXAMPLE),
                    facts.text(Fact.STARTED_MS) == null ? null : facts.number(Fact.STARTED_MS, 0),
                    facts.number(Fact.FAULTS, 0)));
        }
        nodes.sort(Comparator.comparing(NodeStatus::zone)
                .thenComparing(NodeStatus::rack)
                .thenComparing(NodeStatus::node));
        return nodes;
    }

    private static @Nullable String narrowPathTo(Roll roll, Facts facts) {
        int peer = (int) facts.number(Fact.NARROW_PATH, 0);
        return peer == 0 ? null : roll.names(List.of(peer)).stream().findFirst().orElse(null);
    }

    private static RepairProgress repair(Roll roll, Sighting sighting, List<NodeStatus> nodes, long cellsShort) {
        Census census = sighting.vitals().stream().map(Vitals::census).reduce(Census.EMPTY, Census::plus);
        List<Site> racks = nodes.stream()
                .map(node -> new Site(node.zone(), node.rack()))
                .distinct()
                .toList();
        List<String> heldRacks = nodes.stream()
                .filter(node -> node.condition() == Condition.HELD)
                .map(node -> new Site(node.zone(), node.rack()))
                .distinct()
                .map(rack -> rack.nameAmong(racks))
                .toList();
        long[] holdsLeft = sighting.numbers(Fact.HOLD_LEFT)
                .filter(seconds -> seconds > 0)
                .sorted()
                .toArray();
        long usable = nodes.stream()
                .filter(node -> !node.draining())
                .filter(node -> TAKE_SEATS.contains(node.condition()))
                .count();
        long queued = roll.repairStopped() ? 0 : Math.min(cellsShort, census.waiting());
        RepairState state;
        if (roll.repairStopped()) {
            state = RepairState.STOPPED;
        } else if (cellsShort == 0) {
            state = RepairState.NOTHING_TO_MEND;
        } else if (cellsShort == sighting.impact().get(Count.STUCK_ALREADY)) {
            state = RepairState.NEEDS_A_QUORUM;
        } else if (usable < Seat.PER_CELL) {
            state = RepairState.NEEDS_MORE_NODES;
        } else if (!heldRacks.isEmpty()) {
            state = RepairState.HOLDING_BACK;
        } else {
            state = queued > 0 ? RepairState.UNDER_WAY : RepairState.WAITING;
        }
        // The median, since a node that has just started began its own wait late.
        Long holdEnds = roll.repairStopped() || heldRacks.isEmpty() || holdsLeft.length == 0
                ? null
                : holdsLeft[holdsLeft.length / 2];
        return new RepairProgress(
                state,
                roll.repairStopped(),
                cellsShort,
                queued,
                census.swapped(),
                heldRacks,
                holdEnds,
                usable,
                census.divergent());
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
