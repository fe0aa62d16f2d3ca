package dev.tidepool.refill;

import dev.tidepool.env.Timeouts;
import dev.tidepool.repair.batch.Step;
import dev.tidepool.repair.batch.StepBatch;
import dev.tidepool.rpc.AnswerTimes;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends each node one batch of steps at a time. Unlike repair's links, it rests no node and goes before clients' new work. */
final class StepLines {
    private final Rpc rpc;

    /** Of the nodes that have a batch under way or due. */
    private final Map<Integer, ArrayDeque<Errand>> lines = new HashMap<>(0);

    private record Errand(Step step, Consumer<Step.@Nullable Answer> done) {}

    StepLines(Rpc rpc) {
        this.rpc = rpc;
    }

    /** {@code done} runs once, later, with null if the node is silent. */
    void ask(int node, Step step, Consumer<Step.@Nullable Answer> done) {
        if (lines.putIfAbsent(node, new ArrayDeque<>()) == null) {
            rpc.scheduler().soon(() -> send(node));
        }
        lines.get(node).add(new Errand(step, done));
    }

    private void send(int node) {
        ArrayDeque<Errand> line = lines.get(node);
        if (line == null || line.isEmpty()) {
            lines.remove(node);
            return;
        }
        var steps = new ArrayList<Step>();
        int bytes = 0;
        for (var each = line.iterator(); each.hasNext() && bytes < StepBatch.MAX_BYTES; ) {
            steps.add(each.next().step);
            bytes += Math.max(steps.get(steps.size() - 1).encode().length, StepBatch.MAX_BYTES / StepBatch.MAX_STEPS);
        }
        AnswerTimes times = rpc.answerTimes();
        Consumer<StepBatch.@Nullable Answers> heard = reply -> {
            int count = reply == null
                    ? line.size()
                    : Math.min(steps.size(), reply.answers().size());
            for (int i = 0; i < count; i++) {
                line.remove().done.accept(reply == null ? null : reply.answers().get(i));
            }
            send(node);
        };
        long timeoutNs = times.patienceNs(Timeouts.USUAL_NS);
        var batch = new StepBatch(steps);
        rpc.askSparingly(node, StepBatch.FOR_REFILL, Priority.CLIENT, batch, 2 * times.lateByNs(), timeoutNs, heard);
    }
}
