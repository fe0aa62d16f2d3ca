package dev.tidepool.inspect;

import dev.tidepool.access.RecentLines;
import dev.tidepool.cell.Seat;
import dev.tidepool.inspect.StatusReport.Condition;
import dev.tidepool.inspect.StatusReport.NodeStatus;
import dev.tidepool.inspect.StatusReport.RepairProgress;
import dev.tidepool.inspect.StatusReport.RepairState;
import dev.tidepool.inspect.StatusReport.Stuck;
import dev.tidepool.placement.Flaws.Flaw;
import dev.tidepool.rpc.PathProbe;
import dev.tidepool.topology.Words;
import dev.tidepool.witness.DiskCheck.Finding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Puts what a survey found into {@link Advice}. */
final class Advisor {
    /** The alert TidepoolCatalogNearlyFull has the same number. */
    private static final int NEARLY_FULL_PERCENT = 80;

    /** With fewer seats on a node, an uneven spread is chance, and harmless. */
    private static final int FEW_SEATS = 500;

    private final List<NodeStatus> nodes;
    private final List<Advice> advice = new ArrayList<>();

    /** No advice may promise that repair does something while it cannot. */
    private final String repairTakesOver;

    private Advisor(List<NodeStatus> nodes, RepairState repair) {
        repairTakesOver = switch (repair) {
            case STOPPED -> "Repair will replace its seats once it is started.";
            case NEEDS_A_QUORUM -> "Repair can replace its seats only in cells that have a quorum.";
            case NEEDS_MORE_NODES -> "Repair has too few nodes to replace its seats.";
            case NOTHING_TO_MEND -> "Repair has replaced its seats.";
            case HOLDING_BACK, UNDER_WAY, WAITING -> "Repair is replacing its seats.";
        };
        this.nodes = nodes;
    }

    static List<Advice> on(
            Roll roll,
            List<NodeStatus> nodes,
            boolean everyCellWhole,
            Stuck stuck,
            UnprovenDisks unproven,
            RepairProgress repair,
            UpgradeStatus upgrade,
            List<String> obstacles,
            Sighting sighting) {
        var advisor = new Advisor(nodes, repair.state());
        advisor.rollbacks(sighting.lines(Fact.ROLLBACKS));
        advisor.network(obstacles);
        advisor.cells(stuck, unproven);
        advisor.faults();
        RefusedCallers refused = RefusedCallers.of(sighting);
        if (refused.requests() > 0) {
            advisor.advice.add(refused.advice());
        }
        advisor.repair(repair);
        advisor.disks(unproven);
        advisor.nodes(!stuck.awaitedNodes().isEmpty(), everyCellWhole);
        if (!upgrade.advice().isEmpty()) {
            advisor.advice.add(Advice.warning("Upgrade.", String.join(" ", upgrade.advice())));
        }
        advisor.placement(sighting.impact().flawed);
        Aliases.among(roll.nodes(), sighting.vitals()).forEach(advisor::aliases);
        advisor.failedDisks(sighting.lines(Fact.FAILED_DISKS));
        advisor.awaitedServers(sighting.lines(Fact.AWAITED_SERVERS));
        advisor.slowServers(sighting.lines(Fact.SLOW_SERVERS));
        advisor.copies(
                sighting.oneCopy(),
                sighting.numbers(Fact.ONE_COPY_LAG).reduce(0, Math::max),
                sighting.lines(Fact.COPYINGS));
        advisor.catalog(sighting.fullestShardPercent());
        advisor.advice.sort(Comparator.comparing(Advice::level));
        return advisor.advice;
    }

    private void rollbacks(List<String> reports) {
        if (!reports.isEmpty()) {
            advice.add(
                    Advice.urgent(
                            "ROLLED BACK: a volume may get two primaries.",
                            "Some nodes run on older images of their disks or memory. Among the reports: "
                                    + String.join("; ", reports)
                                    + ". Change no disk, stop failovers and I/O on the affected volumes, and follow \"The cluster has forgotten decisions\" in docs/disasters.md."));
        }
    }

    private void failedDisks(List<String> servers) {
        if (!servers.isEmpty()) {
            advice.add(
                    Advice.warning(
                            "A storage server's disk has failed or hung in the last " + RecentLines.KEPT_MINUTES
                                    + " minutes.",
                            "Among them: " + String.join("; ", servers)
                                    + ". Such a server gives its volumes up if it can, and takes no others. Its agent's log has the error."));
        }
    }

    private void slowServers(List<String> servers) {
        if (!servers.isEmpty()) {
            advice.add(
                    Advice.warning(
                            "A storage server has slowed a volume's writes in the last " + RecentLines.KEPT_MINUTES
                                    + " minutes.",
                            "Among them: " + String.join("; ", servers)
                                    + ". Its disk or its link is slow or overloaded. The primary's log has the times. `tidepool evacuate` moves its copies away."));
        }
    }

    private void awaitedServers(List<String> servers) {
        if (!servers.isEmpty()) {
            advice.add(Advice.warning(
                    "Volumes have waited for a storage server in the last " + RecentLines.KEPT_MINUTES + " minutes.",
                    "Among those: " + String.join("; ", servers)
                            + ". A copy that has restarted serves nothing until its peer answers, which may have newer blocks."
                            + " Start that server. If its disk is lost, `tidepool bar` it. See docs/copies.md."));
        }
    }

    private void copies(StatusReport.OneCopy single, long lagS, List<String> copyings) {
        if (single.volumes() > 0) {
            String age = single.oldestS() == 0 ? "" : ", the oldest for at least " + Words.duration(single.oldestS());
            var byServer = new TreeMap<String, String>(); // Several nodes may have heard from one.
            copyings.forEach(line -> byServer.put(line.split(ServerReports.COPIES, 2)[0], line + ". "));
            advice.add(Advice.warning(
                            "There is only one copy of " + Words.count(single.volumes(), "volume") + age + ".",
                            "Their primaries must make another, as a supervisor does. "
                                    + String.join("", byServer.values()) + "To list them:")
                    .run("tidepool list --one-copy"));
        } else if (lagS > 60) {
            advice.add(Advice.warning("Volumes with one copy are still being counted.", "Ask again shortly."));
        }
    }

    private void catalog(long usedPercent) {
        if (usedPercent >= NEARLY_FULL_PERCENT) {
            advice.add(Advice.warning(
                    "The catalog's fullest shard is " + usedPercent + "% full.",
                    "At 100% it takes no new name. Failovers go on. Finish any upgrade, delete volumes,"
                            + " or put new ones in another cluster."));
        }
    }

    private void placement(Map<Flaw, Long> flawed) {
        boolean oneMachine = nodes.stream().map(NodeStatus::machine).distinct().count() == 1;
        flawed.forEach((flaw, cells) -> {
            if (flaw != Flaw.MACHINE || !oneMachine) {
                advice.add(Advice.warning(
                        "Cells that " + flaw.words + ": " + Words.number(cells) + ".",
                        "Repair moves them if it can. If the number stays, check the labels of nodes and servers, or add nodes "
                                + (flaw == Flaw.FAR
                                        ? "in those zones."
                                        : "elsewhere. Seven seats need three places, or one holds a majority.")));
            }
        });
        List<NodeStatus> active = nodes.stream()
                .filter(node -> node.answers() && !node.draining())
                .toList();
        if (active.size() < Seat.PER_CELL
                && (nodes.size() < Seat.PER_CELL || nodes.stream().anyMatch(NodeStatus::draining))) {
            advice.add(Advice.warning(
                    "Fewer than 7 nodes are active, so no volume can be created.", "Undrain or add a node."));
        }
        double share = active.stream().mapToLong(Advisor::seats).average().orElse(0);
        quote(
                node -> seats(node) <= Math.max(FEW_SEATS, 2 * share)
                        ? null
                        : "has " + Words.number(seats(node)) + ", in rack " + node.rack() + " of zone " + node.zone(),
                "Over twice the mean of " + Words.count(Math.round(share), "seat"),
                "If those labels are right, add nodes there.");
    }

    private void aliases(List<Scope> names) {
        String all = String.join(
                ", ",
                names.stream()
                        .map(name -> name.toString().replaceFirst(":", " "))
                        .toList());
        String correct =
                "Placement takes them for separate places, so one fault can cost a cell its quorum. Give their nodes one name, and restart them one at a time.";
        advice.add(
                switch (names.get(0).level()) {
                    case ZONE ->
                        Advice.warning(
                                "These differ only in case: " + all + ".",
                                "Placement takes them for one zone. `tidepool rename --merge` corrects the spelling.");
                    case RACK -> Advice.warning("These differ only in case: " + all + ".", correct);
                    default ->
                        Advice.warning("By their spelling or address, these are one machine: " + all + ".", correct);
                });
    }

    private static long seats(NodeStatus node) {
        return Objects.requireNonNullElse(node.seats(), 0L);
    }

    /** These come early, as they may be the cause of all the rest. */
    private void network(List<String> obstacles) {
        obstacles.forEach(obstacle -> advice.add(Advice.urgent("Some nodes cannot be asked from here.", obstacle)));
        quote(
                node -> node.lossPercent() == 0 ? null : "loses " + node.lossPercent() + "% of its round trips",
                "The link is lossy",
                "Check that machine's cable, port and load. `tidepool drain` moves the seats away meanwhile."
                        + " If many are named, check the link between their racks or zones instead.");
        List<String> paths = pairs(" to ", NodeStatus::narrowPathTo);
        if (!paths.isEmpty()) {
            advice.add(
                    Advice.urgent("The network drops large datagrams: " + Words.some(paths) + ".", PathProbe.REMEDY));
        }
    }

    private void cells(Stuck stuck, UnprovenDisks unproven) {
        if (!stuck.awaitedNodes().isEmpty()) {
            advice.add(Advice.urgent(
                    "Cells without a quorum wait for " + Words.some(stuck.awaitedNodes()) + ".",
                    "Start those nodes on their own disks, or mend the network to them."));
        }
        advice.addAll(unproven.advice());
        if (stuck.needRecovery() > 0) {
            advice.add(Advice.urgent(
                            "LOST: fewer than 4 seats are left of " + Words.count(stuck.needRecovery(), "cell") + ".",
                            "If nodes have started on empty folders, look for their disks first."
                                    + " Only a recovery, which may lose data, helps without them."
                                    + " This lists the cells, and changes nothing:")
                    .run(Words.RECOVER_COMMAND));
        }
        if (!stuck.examples().isEmpty()) {
            advice.add(Advice.urgent(
                    "Among the volumes that cannot commit: " + Words.some(stuck.examples()) + ".",
                    "`tidepool explain VOLUME` shows the members of one."));
        }
    }

    private void faults() {
        List<String> names = named(node -> node.quarantined() > 0);
        if (!names.isEmpty()) {
            List<String> examples = nodes.stream()
                    .filter(node -> node.quarantined() > 0)
                    .map(node -> String.valueOf(node.quarantinedExample()))
                    .distinct()
                    .toList();
            advice.add(
                    Advice.urgent(
                            "QUARANTINED by a bug, on " + Words.some(names) + ": replicas of " + Words.some(examples)
                                    + ".",
                            "They do not vote, though the counts of cells take them for members; `tidepool explain VOLUME` says"
                                    + " whether one can commit. Each is tried again after 30 s. If a release brought this, go back."));
        }
        warn(
                node -> node.faults() > 0,
                "A bug was contained",
                "Look for \"A bug was contained\" in the log, and report it. This notice ends at the node's next start.");
    }

    private void repair(RepairProgress repair) {
        if (repair.divergent() > 0) {
            advice.add(Advice.urgent(
                            "REPLICAS DISAGREE, which is a bug.",
                            "Look for \"Replicas disagree\" in the nodes' logs, keep their data folders, and stop repair:")
                    .run("tidepool repair stop"));
        }
        if (repair.stopped()) {
            advice.add(Advice.warning("Repair is stopped.", "No lost member is replaced until it is started:")
                    .run("tidepool repair start"));
        }
        if (!repair.heldRacks().isEmpty() && repair.state() != RepairState.NEEDS_A_QUORUM) {
            Long seconds = repair.holdEndsInS();
            advice.add(Advice.warning(
                    (repair.stopped()
                                    ? "There are"
                                    : "Repair waits "
                                            + (seconds == null ? "" : "up to " + Words.duration(seconds) + " more ")
                                            + "for the")
                            + " silent nodes in " + Words.some(repair.heldRacks()) + ".",
                    "Check their power and switches, and stop nothing else meanwhile."
                            + (repair.state() == RepairState.HOLDING_BACK
                                    ? " If they will not return, `tidepool hold 0` has them replaced now; set it back afterwards."
                                    : "")));
        }
        if (repair.state() == RepairState.NEEDS_MORE_NODES) {
            advice.add(Advice.warning(
                    "Repair cannot finish: a cell needs 7 nodes, and only " + repair.usableNodes() + " can take seats.",
                    "Bring nodes back, or add " + Words.count(Seat.PER_CELL - repair.usableNodes(), "node") + "."));
        }
    }

    /** What stuck cells need has been said, and is not to be contradicted by the advice for cells that commit. */
    private void disks(UnprovenDisks unproven) {
        Predicate<NodeStatus> unsaid = node -> !unproven.findings().containsKey(node.node());
        warn(
                node -> node.disk() == Finding.ASKING,
                "Still asking witnesses about the disk",
                "A node does so at each start. It ends by itself, seconds after its witnesses are up.");
        warn(
                unsaid.and(node -> node.disk() == Finding.UNWITNESSED),
                "Rebooted, and not yet rejoined",
                "Such a member counts in a quorum of 5, not of 4, until it has caught up with its partners. Stop nothing else until then.");
        warn(
                unsaid.and(node -> node.disk() == Finding.SUSPECT),
                "Too few witnesses speak for the disk",
                "Or the disk has moved. Such a member counts in a quorum of 5 to 7, not of 4, until it has caught up with its partners. Start any silent node.");
        warn(
                unsaid.and(node -> node.disk() == Finding.COPY),
                "Running on a copied folder that no witness confirms",
                "It does not vote. " + repairTakesOver + " Keep the folder, which a recovery may need."
                        + " A restore makes such a copy, and so does a chown or chmod of the files.");
        warn(
                node -> node.disk() == Finding.OLD,
                "Started on an old disk",
                "It was restored from a snapshot, or it lost writes that it had synced. " + repairTakesOver
                        + " If nobody restored it, check the disk's write cache. This notice ends at the node's next start.");
    }

    private void quote(Function<NodeStatus, @Nullable String> words, String what, String action) {
        List<NodeStatus> some =
                nodes.stream().filter(node -> words.apply(node) != null).toList();
        if (!some.isEmpty()) {
            advice.add(Advice.warning(
                    what + ": " + Words.some(some.stream().map(NodeStatus::node).toList()) + ".",
                    some.get(0).node() + " " + words.apply(some.get(0)) + ". " + action));
        }
    }

    private void nodes(boolean cellsWait, boolean everyCellWhole) {
        quote(
                NodeStatus::relabelled,
                "Started with labels that differ from the listed ones",
                "Cells follow the new labels. If those are a mistake, correct the node's row and restart it. This notice lasts an hour.");
        quote(
                NodeStatus::badFiles,
                "Started with a file that it cannot use",
                "Correct that, and restart one node at a time.");
        List<String> twins = pairs(" from ", NodeStatus::twin);
        if (!twins.isEmpty()) {
            advice.add(Advice.warning(
                    "A second process was refused a running node's name: " + Words.some(twins) + ".",
                    "No harm was done. If it belongs to another cluster, give that one a cluster file of its own. "
                            + "If it is a replacement, stop the old node first. This notice lasts an hour."));
        }
        warn(
                Condition.DOWN,
                "Down",
                cellsWait
                        ? "Start the node again on its own disk. Cells cannot commit, so remove and wipe nothing."
                        : repairTakesOver
                                + " Start the node again. If it is gone for good, `tidepool remove --lost` it once every cell is whole.");
        warn(
                Condition.CUT_OFF,
                "Out of touch with most nodes",
                "`tidepool status --from NODE` shows that side of the cut.");
        failingDisks();
        warn(
                node -> node.setAsideBytes() > 0,
                "Void data is kept in set-aside folders",
                everyCellWhole
                        ? "Every cell is whole, so they can be deleted."
                        : "Keep them, as a recovery may need them. This notice says when they can go.");
        warn(
                Condition.STARTING,
                "Not yet serving HTTP and gRPC",
                "A node votes first, and opens that port some seconds later. Other nodes take its callers meanwhile.");
        warn(Condition.FULL, "Refusing growth", "Give the node more of what it lacks, or add nodes. Failovers go on.");
    }

    /** A slow disk still votes, and many fail together if they share a cause. So only a forecast can let one go. */
    private void failingDisks() {
        List<String> names = named(node -> node.condition() == Condition.DISK_FAULT);
        if (!names.isEmpty()) {
            advice.add(Advice.warning(
                            "The disk is failing: " + Words.some(names) + ".",
                            "Free some space, or find what slows it. Replacing several disks at once can lose volumes, so"
                                    + " replace one at a time, wait for that node's /readyz, and stop each only if this calls it safe:")
                    .run(Words.whatIfCommand(names.get(0))));
        }
    }

    private List<String> pairs(String joint, Function<NodeStatus, @Nullable String> other) {
        return nodes.stream()
                .filter(node -> other.apply(node) != null)
                .map(node -> node.node() + joint + other.apply(node))
                .toList();
    }

    private List<String> named(Predicate<NodeStatus> concerned) {
        return nodes.stream().filter(concerned).map(NodeStatus::node).sorted().toList();
    }

    private void warn(Condition condition, String title, String text) {
        warn(node -> node.condition() == condition, title, text);
    }

    private void warn(Predicate<NodeStatus> concerned, String title, String text) {
        List<String> names = named(concerned);
        if (!names.isEmpty()) {
            advice.add(Advice.warning(title + ": " + Words.some(names) + ".", text));
        }
    }
}
