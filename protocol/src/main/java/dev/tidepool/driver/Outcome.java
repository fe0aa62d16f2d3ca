package dev.tidepool.driver;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Result;
import org.jspecify.annotations.Nullable;

/** How a request ended. */
public sealed interface Outcome {
    Effort effort();

    /** Why there is no answer, or null if there is one. */
    default @Nullable Reason reason() {
        return null;
    }

    /**
     * The cell answered.
     *
     * @param state a decided state, from the slot of the answer or a later one. For a promote or an attach
     *     without a key it may be an {@linkplain CellState#outline outline}
     * @param current the state is known to have been the cell's newest at some moment since this try began
     * @param proposed this try asked for votes, so the result is not just the receipt of an earlier one
     */
    record Answered(Result result, CellState state, Effort effort, boolean current, boolean proposed)
            implements Outcome {
        public Answered withEffort(Effort total) {
            return new Answered(result, state, total, current, proposed);
        }
    }

    /**
     * The request changed nothing, and never will.
     *
     * @param lastCell for a missing volume, the cell that had its name last; or else 0
     */
    record NotApplied(Reason reason, long retryAfterNs, Effort effort, long lastCell) implements Outcome {
        public NotApplied(Reason reason, long retryAfterNs, Effort effort) {
            this(reason, retryAfterNs, effort, 0);
        }
    }

    /**
     * The request may have taken effect, or may still, at most once.
     *
     * @param retryAfterNs above 0 if overload turned this try away with no effect
     * @param onlyOtherTries this try had no effect, so that only other tries of its key are in doubt
     */
    record Unknown(Reason reason, long retryAfterNs, Effort effort, boolean onlyOtherTries) implements Outcome {
        public Unknown(Reason reason, Effort effort) {
            this(reason, 0, effort, false);
        }
    }

    /** Why there is no answer. The order is sent, so add at the end. */
    enum Reason {
        NO_MAJORITY,
        OVERLOADED,
        /** A member is short of memory, disk or descriptors, and the request would have made the cell grow. */
        FULL,
        /** The catalog no longer names this cell. */
        GONE,
        /** No node in reach knows the server that an attach names. */
        NO_SUCH_SERVER,
        /** The cell has gone on so far that it no longer knows. */
        FORGOTTEN,
        /** A keyed promote met a bar. That is no refusal, since another try is granted once the bar is lifted. */
        BARRED,
        /** A keyed request would end an epoch that is still to come, so another try may be granted. */
        EARLY,
        /** The party's credential does not allow it. */
        FORBIDDEN,
        CREDENTIAL_EXPIRED,
        CREDENTIAL_REVOKED,
        /** The nodes lack the key of the party's credential or cluster file. */
        KEY_UNKNOWN,
        /** The cell has forgotten a record that this party saw, so its answer is withheld. */
        ROLLED_BACK
    }
}
