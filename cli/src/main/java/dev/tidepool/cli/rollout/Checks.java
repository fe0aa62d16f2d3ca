package dev.tidepool.cli.rollout;

import dev.tidepool.cell.Seat;
import dev.tidepool.cli.admin.Canary;
import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.inspect.StatusReport.Condition;
import dev.tidepool.inspect.StatusReport.NodeStatus;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the nodes of a step must show before the next step begins. */
final class Checks {
    /** Each has other partners, so that one node's trouble is not blamed on another. */
    private static final int CANARY_TRIES = 2;

    private final Lookout lookout;
    private final Canary canary;
    private final Rollout.Settings settings;

    /** Each node that has returned in this run, as it was then. */
    private final Map<String, NodeStatus> returned = new HashMap<>();

    Checks(Lookout lookout, Canary canary, Rollout.Settings settings) {
        this.lookout = lookout;
        this.canary = canary;
        this.settings = settings;
    }

    /** @param before the step's nodes, as they were before its command */
    void after(List<NodeStatus> before) throws Halt, InterruptedException {
        Map<String, NodeStatus> now = awaitReturn(before);
        Set<String> step = before.stream().map(NodeStatus::node).collect(Collectors.toSet());
        step.forEach(name -> returned.put(name, Objects.requireNonNull(now.get(name))));
        for (NodeStatus node : before) {
            testOperations(node.node(), step, now);
        }
        Thread.sleep(settings.soak().toMillis());
        requireSteady(nodes());
    }

    private Map<String, NodeStatus> awaitReturn(List<NodeStatus> before) throws Halt, InterruptedException {
        var patience = new Patience(settings.timeout());
        while (true) {
            Map<String, NodeStatus> now = nodes();
            var waits = new ArrayList<String>();
            for (NodeStatus old : before) {
                String lack = whyNotBack(old, now.get(old.node()));
                if (lack != null) {
                    waits.add(old.node() + " " + lack);
                }
            }
            if (waits.isEmpty()) {
                return now;
            }
            patience.pauseOrHalt(Words.some(waits));
        }
    }

    /** A command that only asks for a reboot returns while the old process still answers. */
    private @Nullable String whyNotBack(NodeStatus before, @Nullable NodeStatus now) {
        if (now == null || !now.answers()) {
            return "does not answer";
        }
        if (now.startedMs() != null && now.startedMs().equals(before.startedMs())) {
            return "has not restarted";
        }
        if (!settings.back() && now.startedMs() == null && before.answers() && before.startedMs() == null) {
            return "still runs " + now.version() + ", which does not tell whether it has restarted";
        }
        if (settings.release() != null && !settings.release().equals(now.version())) {
            return "runs " + now.version() + ", and not " + settings.release();
        }
        if (now.condition() == Condition.REBOOTED) {
            return "has rebooted, and repair has yet to renew its seats. `tidepool status` says if repair is stopped";
        }
        return isFit(now) ? null : "is " + conditionOf(now);
    }

    /** Partners that have the change already come first, since some faults need a whole quorum of it. */
    private void testOperations(String node, Set<String> step, Map<String, NodeStatus> nodes) throws Halt {
        var others = new ArrayList<>(nodes.values());
        others.removeIf(other -> other.node().equals(node));
        if (others.size() < Seat.PER_CELL - 1) {
            throw new Halt("the cluster has too few nodes for a cell");
        }
        Optional<String> failure = Optional.empty();
        for (int tries = 0; tries < CANARY_TRIES; tries++) {
            Collections.shuffle(others);
            others.sort(Comparator.comparing((NodeStatus other) -> !isFit(other))
                    .thenComparing(other -> step.contains(other.node()))
                    .thenComparing(other -> !returned.containsKey(other.node())));
            failure = canary.test(
                    NodeInfo.idOf(node),
                    others.stream().map(other -> NodeInfo.idOf(other.node())).toList());
            if (failure.isEmpty()) {
                return;
            }
        }
        throw new Halt(node + " fails real operations: " + failure.orElseThrow());
    }

    /** Looks at the nodes of earlier steps too, as a release may take its time to fail. */
    private void requireSteady(Map<String, NodeStatus> now) throws Halt {
        for (NodeStatus earlier : returned.values()) {
            NodeStatus node = now.get(earlier.node());
            if (node == null) {
                continue; // It was removed.
            }
            if (!isFit(node)) {
                throw new Halt(node.node() + " had returned, and is now " + conditionOf(node));
            }
            if (!Objects.equals(node.startedMs(), earlier.startedMs())) {
                throw new Halt(node.node() + " had returned, and has started again since");
            }
            if (node.faults() > 0 && !settings.back()) {
                throw new Halt(node.node() + " has met a bug: look for \"A bug was contained\" in its log");
            }
        }
    }

    private Map<String, NodeStatus> nodes() {
        return lookout.status().nodes().stream().collect(Collectors.toMap(NodeStatus::node, node -> node));
    }

    private static boolean isFit(NodeStatus node) {
        return node.condition() == Condition.UP || node.condition() == Condition.DRAINING;
    }

    private static String conditionOf(NodeStatus node) {
        return node.answers() ? "in the condition " + node.condition().name().toLowerCase(Locale.ROOT) : "silent";
    }
}
