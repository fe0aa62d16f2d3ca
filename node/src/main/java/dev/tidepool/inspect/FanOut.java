package dev.tidepool.inspect;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Puts one question to many nodes, at a pace that keeps both the asker's loop and its socket free. */
public final class FanOut<Q extends Writable, R extends Writable> {
    /** 3,000 nodes are asked within half a second. */
    private static final int BURST = 16;

    private static final long BURST_PAUSE_NS = 2 * Scheduler.MS;

    private final Rpc rpc;
    private final Asker<Q, R> asker;

    /** Asks one node. {@code done} runs once, with null if there is no answer. */
    public interface Asker<Q, R> {
        void ask(int node, Q request, Consumer<@Nullable R> done);
    }

    public FanOut(Rpc rpc, Method<Q, R> method, Priority priority, long patienceNs) {
        this(rpc, (node, request, done) -> rpc.ask(List.of(node), method, priority, request, patienceNs, done));
    }

    public FanOut(Rpc rpc, Asker<Q, R> asker) {
        this.rpc = rpc;
        this.asker = asker;
    }

    /** {@code done} runs once, later, with the answers by node. */
    public void ask(List<Integer> nodes, Q request, Consumer<Map<Integer, R>> done) {
        rpc.scheduler().soon(nodes.isEmpty() ? () -> done.accept(Map.of()) : new Round(nodes, request, done)::burst);
    }

    private final class Round {
        private final List<Integer> nodes;
        private final Q request;
        private final Consumer<Map<Integer, R>> done;
        private final Map<Integer, R> answers = new TreeMap<>();
        private int asked;
        private int ended;

        Round(List<Integer> nodes, Q request, Consumer<Map<Integer, R>> done) {
            this.nodes = nodes;
            this.request = request;
            this.done = done;
        }

        void burst() {
            for (int end = Math.min(nodes.size(), asked + BURST); asked < end; asked++) {
                int node = nodes.get(asked);
                asker.ask(node, request, answer -> heard(node, answer));
            }
            if (asked < nodes.size()) {
                rpc.scheduler().after(BURST_PAUSE_NS, this::burst);
            }
        }

        private void heard(int node, @Nullable R answer) {
            if (answer != null) {
                answers.put(node, answer);
            }
            if (++ended == nodes.size()) {
                done.accept(answers);
            }
        }
    }
}
