package dev.tidepool.repair.batch;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One step, put to any number of nodes. */
public final class StepCall {
    private final Supplier<Step> step;
    final int bytes;
    final boolean urgent;
    private final Listener listener;
    private boolean wanted = true;

    /** Hears once of each node that took the call. */
    public interface Listener {
        /** The answer is null if the node gave none. */
        void heard(int node, Step.@Nullable Answer answer);
    }

    /** An urgent step, which is for a cell with no slack, passes the others that wait for a node. */
    public StepCall(Step step, boolean urgent, Listener listener) {
        this(() -> step, urgent, listener);
    }

    /** For a step that is made anew for each batch, since it may have waited for seconds. */
    public StepCall(Supplier<Step> step, boolean urgent, Listener listener) {
        this.urgent = urgent;
        this.step = step;
        this.listener = listener;
        bytes = step.get().encode().length;
    }

    /** The listener hears no more, and nodes that were too slow to be sent the step are spared it. */
    public void cancel() {
        wanted = false;
    }

    Step step() {
        return step.get();
    }

    boolean isWanted() {
        return wanted;
    }

    void heard(int node, Step.@Nullable Answer answer) {
        if (wanted) {
            listener.heard(node, answer);
        }
    }
}
