package dev.tidepool.rpc;

import dev.tidepool.env.Scheduler;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Puts one question to many nodes, at a pace that keeps both the asker's loop and its socket free. */
public final class FanOut<R> {
    /** 3,000 nodes are asked within half a second. */
    private static final int BURST = 16;

    private final Scheduler scheduler;
    private final List<Integer> nodes;
    private final Asker<R> asker;
    private final Consumer<Map<Integer, R>> done;
    private final Map<Integer, R> answers = new TreeMap<>();
    private int asked;
    private int ended;

    /** Asks one node. {@code done} runs once, with null if there is no answer. */
    public interface Asker<R> {
        void ask(int node, Consumer<@Nullable R> done);
    }

    private FanOut(Scheduler scheduler, List<Integer> nodes, Asker<R> asker, Consumer<Map<Integer, R>> done) {
        this.scheduler = scheduler;
        this.nodes = nodes;
        this.asker = asker;
        this.done = done;
    }

    /** {@code done} runs once, later, with the answers by node. */
    public static <Q extends Writable, R extends Writable> void ask(
            Rpc rpc,
            List<Integer> nodes,
            Method<Q, R> method,
            Priority priority,
            Q request,
            long patienceNs,
            Consumer<Map<Integer, R>> done) {
        ask(rpc, nodes, (node, heard) -> rpc.ask(List.of(node), method, priority, request, patienceNs, heard), done);
    }

    /** The same, where asking a node takes more than one call. */
    public static <R> void ask(Rpc rpc, List<Integer> nodes, Asker<R> asker, Consumer<Map<Integer, R>> done) {
        var round = new FanOut<>(rpc.scheduler(), nodes, asker, done);
        rpc.scheduler().soon(nodes.isEmpty() ? () -> done.accept(Map.of()) : round::burst);
    }

    private void burst() {
        for (int end = Math.min(nodes.size(), asked + BURST); asked < end; asked++) {
            int node = nodes.get(asked);
            asker.ask(node, answer -> heard(node, answer));
        }
        if (asked < nodes.size()) {
            scheduler.after(RpcTimes.FAN_OUT_PAUSE_NS, this::burst);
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
