package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Effect;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.env.Invariant;
import dev.tidepool.limits.Shortages;
import dev.tidepool.rpc.Rpc;
import java.util.Objects;

/** The rules for what an operation may be told, and the count of what one cell's operations have taken. */
final class Outcomes {
    private final Rpc rpc;
    private final Route route;
    private Effort spent = Effort.NONE;
    private long lastHintNs;

    Outcomes(Rpc rpc, Route route) {
        this.rpc = rpc;
        this.route = route;
    }

    /** Ends the operation if this decided state allows that, and returns whether it did. */
    boolean settle(Operation operation, CellState state, boolean behindWrite) {
        if (operation.awaitsInstall(route)) {
            operation.hasReceipt |= operation.receiptIn(state) != null;
            return !operation.hasReceipt && (settleByReceipt(operation, state) || settleAsStranded(operation));
        }
        return settleByReceipt(operation, state)
                || settleAsRead(operation, state, behindWrite)
                || ((!behindWrite || !operation.isTooLateFor(state.record())) && settleWithNoSlot(operation, state))
                || (!behindWrite && settleAsWithheld(operation, state))
                || settleAsStranded(operation);
    }

    private boolean settleByReceipt(Operation operation, CellState state) {
        Result receipt = operation.receiptIn(state);
        if (receipt != null) {
            Result result = ServerRefusal.read(operation.action, receipt, state, operation.refusal);
            if (result != null) {
                answer(operation, result, state);
            } else {
                giveUp(operation, Outcome.Reason.FORGOTTEN);
            }
            return true;
        }
        if (operation.forgottenBy(state)) {
            Result repeat = operation.grantAsRepeatIn(state);
            if (repeat != null) {
                answer(operation, repeat, state);
            } else {
                giveUp(operation, Outcome.Reason.FORGOTTEN);
            }
            return true;
        }
        // A sealed state does not show what the lost members decided.
        if (!state.membership().isSealed()) {
            operation.missingFrom(state);
        }
        return false;
    }

    /** A write stays behind the earlier ones, which may be about to make its condition hold. */
    private boolean settleAsRead(Operation operation, CellState state, boolean behindWrite) {
        if (operation.inPlay() || !operation.isFresh(state) || (behindWrite && !operation.action.readOnly())) {
            return false;
        }
        Effect effect = operation.action.applyTo(state);
        boolean unchanged = effect.unchangedFrom(state);
        if (unchanged) {
            answer(operation, effect.result(), state);
        }
        return unchanged;
    }

    /** A server that the record does not name gets no slot, under its credential or its token. Nor does a late try. */
    private boolean settleWithNoSlot(Operation operation, CellState state) {
        if (operation.isProposed() || !operation.isFresh(state) || !operation.takesNoSlotAfter(state.record())) {
            return false;
        }
        Effect effect = operation.action.applyTo(state);
        if (effect.unchangedFrom(state) && (!operation.inPlay() || canNeverApply(operation.action, state))) {
            answer(operation, operation.unbound(effect.result()), state);
        } else {
            giveUp(operation, Outcome.Reason.FORBIDDEN);
        }
        return true;
    }

    /** It leaves no receipt, so that its key works once its epoch has come or its server is unbarred. */
    private boolean settleAsWithheld(Operation operation, CellState state) {
        boolean withheld = !operation.isProposed() && operation.isFresh(state) && operation.isWithheldIn(state);
        if (withheld) {
            boolean early = state.record().epoch() < operation.action.lastEpoch();
            giveUp(operation, early ? Outcome.Reason.EARLY : Outcome.Reason.BARRED);
        }
        return withheld;
    }

    private boolean settleAsStranded(Operation operation) {
        boolean stranded = operation.isStranded();
        if (stranded) {
            displace(operation);
        }
        return stranded;
    }

    /** Ends a leader's operation for the sake of another. Its caller sends it again. */
    void displace(Operation operation) {
        Objects.requireNonNull(operation.errand).displace();
        giveUp(operation, Outcome.Reason.NO_MAJORITY);
    }

    /** Of an action that this state refuses: whether that binds the other tries of its key, as an epoch has one record. */
    private static boolean canNeverApply(Action action, CellState state) {
        boolean byRecord = !(action instanceof Transaction transaction)
                || transaction.conditions().stream()
                        .anyMatch(each -> each instanceof Condition.PrimaryIs && !each.holdsIn(state));
        long epoch = state.record().epoch();
        return state.deleted() || action.lastEpoch() < epoch || (action.lastEpoch() == epoch && byRecord);
    }

    Effort spent() {
        return spent;
    }

    void spendAttempt() {
        spent = spent.plus(new Effort(1, 0, 0));
    }

    void spendRedirect() {
        spent = spent.plus(new Effort(0, 1, 0));
    }

    void spendHint(long retryAfterNs) {
        spent = spent.plus(new Effort(0, 0, 1));
        lastHintNs = retryAfterNs;
    }

    /** For lack of time or room. {@code hintNs} says when to try again if overload may be the cause, and is 0 otherwise. */
    void turnAway(Operation operation, long hintNs) {
        if (hintNs > 0) {
            // The hint counts for this operation, and not for the others that wait.
            operation.effortAtStart = operation.effortAtStart.plus(new Effort(0, 0, -1));
            lastHintNs = hintNs;
        }
        boolean hinted = spent.hints() > operation.effortAtStart.hints();
        giveUp(operation, hinted ? Outcome.Reason.OVERLOADED : Outcome.Reason.NO_MAJORITY);
    }

    void answer(Operation operation, Result result, CellState state) {
        Effort effort = spent.since(operation.effortAtStart);
        finish(
                operation,
                new Outcome.Answered(result, state, effort, operation.isFresh(state), operation.isProposed()));
    }

    void giveUp(Operation operation, Outcome.Reason reason) {
        Effort effort = spent.since(operation.effortAtStart);
        long hintNs = switch (reason) {
            case OVERLOADED -> lastHintNs;
            case FULL -> Shortages.KEPT_NS;
            default -> 0;
        };
        if (operation.isProposed()) {
            finish(operation, new Outcome.Unknown(reason, effort));
        } else if (operation.inPlay()) {
            finish(operation, new Outcome.Unknown(reason, hintNs, effort, true));
        } else {
            finish(operation, new Outcome.NotApplied(reason, hintNs, effort));
        }
    }

    void abort(Operation operation) {
        if (!operation.finished) {
            finish(operation, new Outcome.Unknown(Outcome.Reason.NO_MAJORITY, spent.since(operation.effortAtStart)));
        }
    }

    private void finish(Operation operation, Outcome outcome) {
        Invariant.check(!operation.finished, "an operation ended twice");
        operation.finished = true;
        operation.deadline.cancel();
        if (operation.errand != null && outcome.reason() != null) {
            operation.errand.leave();
        }
        rpc.scheduler().soon(() -> operation.done.accept(outcome));
    }
}
