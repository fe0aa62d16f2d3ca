package dev.tidepool.inspect;

import dev.tidepool.env.Deadline;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inspect.InspectMethods.NodeIds;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts one question about {@link FormerSeats} to all nodes, over several probes. Each answer takes a pass over a node's
 * rows, so one that finds nothing is kept, even if it came too late for its own probe.
 */
final class SeatInquiry {
    /** A probe must get its answer in time although a node is silent. */
    private static final long PATIENCE_NS = Timeouts.SLOW_NS / 2;

    /** Cells move, so answers that are far apart could all miss one. */
    private static final long KEPT_NS = 2 * Timeouts.LONGEST_NS;

    final FormerSeats.Running question;
    private final Rpc rpc;
    private final Map<Integer, Heard> heard = new HashMap<>();
    private final Set<Integer> awaited = new HashSet<>();
    private Consumer<Nothing> onAllHeard = nothing -> {};

    private record Heard(NodeIds named, long atNs) {}

    SeatInquiry(Rpc rpc, FormerSeats.Running question) {
        this.rpc = rpc;
        this.question = question;
    }

    /** {@code done} hears the answers by node. It must have run before the next call. */
    void ask(List<Integer> nodes, Consumer<Map<Integer, NodeIds>> done) {
        long nowNs = rpc.scheduler().nowNs();
        heard.values().removeIf(each -> !each.named.nodes().isEmpty() || nowNs - each.atNs > KEPT_NS);
        List<Integer> toAsk = nodes.stream()
                .filter(node -> !heard.containsKey(node) && !awaited.contains(node))
                .toList();
        awaited.addAll(toAsk);
        onAllHeard = new Deadline<>(rpc.scheduler(), PATIENCE_NS, Nothing.NOTHING, ended -> {
            var answers = new HashMap<Integer, NodeIds>();
            heard.forEach((node, each) -> answers.put(node, each.named));
            answers.keySet().retainAll(new HashSet<>(nodes));
            done.accept(answers);
        });
        FanOut.<NodeIds>ask(rpc, toAsk, this::askOne, all -> endIfAllHeard());
    }

    private void askOne(int node, Consumer<@Nullable NodeIds> done) {
        rpc.ask(List.of(node), FormerSeats.METHOD, Priority.CLIENT, question, Timeouts.LONGEST_NS, named -> {
            awaited.remove(node);
            if (named != null) {
                heard.put(node, new Heard(named, rpc.scheduler().nowNs()));
            }
            endIfAllHeard();
            done.accept(named);
        });
    }

    private void endIfAllHeard() {
        if (awaited.isEmpty()) {
            onAllHeard.accept(Nothing.NOTHING);
        }
    }
}
