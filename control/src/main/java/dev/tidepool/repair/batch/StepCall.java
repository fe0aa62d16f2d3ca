package dev.tidepool.repair.batch;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One step, put to any number of nodes. */
public final class StepCall {
    private final Supplier<Step> step;
    final boolean urgent;
    private final Listener listener;
    private @Nullable Step brief;
    private int briefBytes;

    /** 0 until it is needed. */
    private int wholeBytes;

    private Runnable onOverdue = () -> {};
    private boolean wanted = true;
    private boolean awaited = true;
    boolean takesNoRest;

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
    }

    /** Each node is first sent this form of the step, and the whole one only if it refuses that. */
    public StepCall inBrief(Step form) {
        brief = form;
        briefBytes = form.encode().length;
        return this;
    }

    /** Whether the step is sent even to a node that is being rested, unless that is swamped. An urgent one always is. */
    public StepCall withoutRests(boolean wanted) {
        takesNoRest = wanted;
        return this;
    }

    /** The listener hears no more, and nodes that were too slow to be sent the step are spared it. */
    public void cancel() {
        wanted = false;
    }

    /** The task runs each time that some node is late with the step. That node may have just died. */
    public void whenOverdue(Runnable task) {
        onOverdue = task;
    }

    void overdue() {
        if (wanted) {
            onOverdue.run();
        }
    }

    boolean hasBriefForm() {
        return brief != null;
    }

    Step step(boolean isBrief) {
        return isBrief ? Objects.requireNonNull(brief) : step.get();
    }

    int bytes(boolean isBrief) {
        if (!isBrief && wholeBytes == 0) {
            wholeBytes = step.get().encode().length;
        }
        return isBrief ? briefBytes : wholeBytes;
    }

    /** It is still delivered, but nothing waits for the answers. */
    void stopAwaiting() {
        awaited = false;
    }

    boolean isAwaited() {
        return wanted && awaited;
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
