package dev.tidepool.cli.rollout;

import dev.tidepool.cell.Seat;
import dev.tidepool.cli.admin.Canary;
import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.inspect.StatusReport.Condition;
import dev.tidepool.inspect.StatusReport.NodeStatus;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the nodes of a step must show before the next step begins. */
final class Checks {
    /** Each has other partners, so that one node's trouble is not blamed on another. */
    private static final int CANARY_TRIES = 2;

    private static final int PARTNERS = Seat.PER_CELL / 2;

    private final Lookout lookout;
    private final Canary canary;
    private final Duration timeout;
    private final @Nullable String release;

    Checks(Operator operator, Duration timeout, @Nullable String release) {
        lookout = new Lookout(operator);
        canary = new Canary(operator);
        this.timeout = timeout;
        this.release = release;
    }

    /** Any of the {@code nodes} may be the cause: the one that was tested, or a partner. */
    record Failure(String reason, Set<String> nodes) {}

    /**
     * Returns when each of the step's nodes has started.
     *
     * @param step as it was before its command
     */
    Map<String, Long> awaitRestart(List<Unit> step) throws Halt, InterruptedException {
        List<NodeStatus> before =
                step.stream().flatMap(unit -> unit.nodes().stream()).toList();
        var patience = new Wait(timeout);
        while (true) {
            Map<String, NodeStatus> now = nodes();
            var started = new LinkedHashMap<String, Long>();
            var waits = new ArrayList<String>();
            for (NodeStatus old : before) {
                NodeStatus node = now.get(old.node());
                String lack = whyNotBack(old, node);
                if (lack != null) {
                    waits.add(old.node() + " " + lack);
                } else {
                    started.put(
                            old.node(),
                            Objects.requireNonNullElse(
                                    Objects.requireNonNull(node).startedMs(), 0L));
                }
            }
            if (waits.isEmpty()) {
                return started;
            }
            if (!patience.pause()) {
                throw new Halt(timeout, Words.some(waits));
            }
        }
    }

    /** Those that answer, and run another release than the one that was asked for. */
    List<String> onAnotherRelease() {
        return nodes().values().stream()
                .filter(node -> release != null && node.answers() && !release.equals(node.version()))
                .map(NodeStatus::node)
                .sorted()
                .toList();
    }

    /** A command that only asks for a reboot returns while the old process still answers. */
    private @Nullable String whyNotBack(NodeStatus before, @Nullable NodeStatus now) {
        if (now == null || !now.answers()) {
            return "does not answer";
        }
        if (now.startedMs() != null && now.startedMs().equals(before.startedMs())) {
            return "has not restarted";
        }
        if (release != null && !release.equals(now.version())) {
            return "runs " + now.version() + ", and not " + release;
        }
        if (now.condition() == Condition.REBOOTED) {
            return "has rebooted, and has yet to rejoin its cells. `tidepool status` says what it waits for";
        }
        return isFit(now) ? null : "is " + conditionOf(now);
    }

    /**
     * Tests each node with three partners, all of which must answer.
     *
     * @param preferred those that have the change already, since some faults need a whole quorum of it
     * @param doubted those that may still run a bad release. They are no partners, or they would keep a good one out, and
     *     so a node goes untested while nearly all others are doubted
     */
    @Nullable
    Failure whyOperationsFail(Set<String> tested, Set<String> preferred, Set<String> doubted) {
        Map<String, NodeStatus> nodes = nodes();
        for (String node : tested) {
            NodeStatus own = nodes.get(node);
            if (own != null && own.draining()) {
                continue; // It takes no seat in a new cell, and so none in the canary's.
            }
            var others = new ArrayList<>(nodes.values());
            others.removeIf(other -> other.node().equals(node) || other.draining());
            if (others.size() < Seat.PER_CELL - 1) {
                return new Failure("the cluster has too few nodes for a cell", Set.of());
            }
            long sound = others.stream()
                    .filter(other -> isFit(other) && !doubted.contains(other.node()))
                    .count();
            if (sound < PARTNERS && !doubted.isEmpty()) {
                continue;
            }
            Failure failure = whyCanaryFails(
                    node,
                    others,
                    Comparator.comparing((NodeStatus other) -> !isFit(other))
                            .thenComparing(other -> doubted.contains(other.node()))
                            .thenComparing(other -> !preferred.contains(other.node()))
                            .thenComparing(other -> tested.contains(other.node())));
            if (failure != null) {
                return failure;
            }
        }
        return null;
    }

    private @Nullable Failure whyCanaryFails(String node, List<NodeStatus> others, Comparator<NodeStatus> bestFirst) {
        var involved = new TreeSet<String>();
        Optional<String> failure = Optional.empty();
        for (int tries = 0; tries < CANARY_TRIES; tries++) {
            Collections.shuffle(others);
            others.sort(bestFirst);
            List<String> names = others.stream().map(NodeStatus::node).toList();
            failure = canary.test(
                    NodeInfo.idOf(node), names.stream().map(NodeInfo::idOf).toList());
            if (failure.isEmpty()) {
                return null;
            }
            involved.addAll(names.subList(0, PARTNERS));
        }
        String reason =
                node + " fails real operations with " + String.join(", ", involved) + ": " + failure.orElseThrow();
        involved.add(node);
        return new Failure(reason, involved);
    }

    /** How the first of these nodes has failed since it returned, or null if none has. */
    static @Nullable String whyUnsteady(List<NodeStatus> nodes, Map<String, Long> started) {
        for (NodeStatus node : nodes) {
            if (!isFit(node)) {
                return node.node() + " had returned, and is now " + conditionOf(node);
            }
            if (node.badFiles() != null) {
                return node.node() + " has returned, but " + node.badFiles();
            }
            if (started.containsKey(node.node()) && !started.get(node.node()).equals(node.startedMs())) {
                return node.node() + " had returned, and has started again since";
            }
        }
        return null;
    }

    Map<String, NodeStatus> nodes() {
        return lookout.status().nodes().stream().collect(Collectors.toMap(NodeStatus::node, node -> node));
    }

    private static boolean isFit(NodeStatus node) {
        return node.condition() == Condition.UP || node.condition() == Condition.DRAINING;
    }

    private static String conditionOf(NodeStatus node) {
        return node.answers() ? "in the condition " + node.condition().name().toLowerCase(Locale.ROOT) : "silent";
    }
}
