package dev.tidepool.caller;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Trail;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Reply;
import dev.tidepool.rpc.Priority;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One operation on its way, and what its caller may be told of it. */
final class Chore {
    /** No horizon stops a promote, and a keyed write has a stamp of its own. */
    static final long ANY_STAMP = 1;

    final Request request;
    final Action action;
    final int sizeBytes;
    final long deadlineNs;
    final @Nullable Trail trail;
    final Consumer<Outcome> done;
    Scheduler.Timer deadline = () -> {};
    Effort effortAtStart = Effort.NONE;

    /** Its caller has been told how it ended. */
    boolean told;

    /** The longest that was heard of while leaders were at work on it. */
    long queueNs;

    private final long id;
    private long stamp;

    /** How many copies of its try have left. */
    private int copies;

    private boolean settled;

    Chore(Request request, long id, long nowNs, @Nullable Trail trail, Consumer<Outcome> done) {
        this.request = request;
        this.action = request.action();
        this.sizeBytes = request.checkedSizeBytes();
        this.id = id;
        this.deadlineNs = nowNs + request.timeoutNs();
        this.trail = trail;
        this.done = done;
    }

    boolean isWrite() {
        return !action.readOnly();
    }

    boolean isKeyed() {
        return isWrite() && request.key() != null;
    }

    boolean isFailover() {
        return request.priority() == Priority.FAILOVER;
    }

    /** Whether it needs no question, or has had it. */
    boolean isCleared() {
        return stamp != 0;
    }

    /** Returns whether this is the first stamp, which alone counts. With a second, a copy that was applied and forgotten could be applied again. */
    boolean clear(long shownStamp) {
        boolean first = !isCleared();
        stamp = first ? shownStamp : stamp;
        return first;
    }

    boolean isTried() {
        return copies > 0;
    }

    /** Whether it was given up, and could still land after its caller's next write. A user's key may do that anyway. */
    boolean isLeftOver() {
        return told && isTried() && !settled && !isKeyed();
    }

    /** No copy of it can change the cell any more. */
    void settle() {
        settled = true;
    }

    Item question(long leftNs) {
        Invariant.check(!isTried(), "a read could refuse a write that may yet land");
        return Item.question(request.within(leftNs));
    }

    /** Call it for each copy that is sent. */
    Item attempt(long leftNs) {
        Invariant.check(isCleared(), "a try has no stamp");
        copies++;
        if (isKeyed()) {
            return Item.keyed(request.within(leftNs));
        }
        return told && !(action instanceof Action.Promote)
                ? Item.cancel(id, request.priority(), leftNs)
                : Item.attempt(request.within(leftNs), id, stamp);
    }

    /** Another copy may have proposed it. Then nothing shows whether the result is from this call or an earlier one. */
    Outcome answeredBy(Reply reply, CellState state, Effort effort) {
        boolean unsure = isKeyed() && copies > 1 && !reply.proposed();
        return new Outcome.Answered(
                Objects.requireNonNull(reply.result()),
                state,
                effort,
                reply.current() && !unsure,
                reply.proposed() || unsure);
    }

    Outcome unanswered(Outcome.Reason reason, long retryAfterNs, Effort effort) {
        if (isTried()) {
            return new Outcome.Unknown(reason, effort);
        }
        return isKeyed()
                ? new Outcome.Unknown(reason, retryAfterNs, effort, true)
                : new Outcome.NotApplied(reason, retryAfterNs, effort);
    }
}
