package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Effect;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Scheduler;
import dev.tidepool.limits.Growth;
import dev.tidepool.limits.Pressure;
import dev.tidepool.limits.Shortages;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The operations that wait for one cell, in order, and the rules for what each may be told. */
final class Backlog {
    private static final int PROMOTE_RESERVE = 16;

    /** Half the receipts that a cell keeps, so that one slot never wipes out those of the one before. */
    private static final int MAX_BATCH_COMMANDS = 32;

    /** For the actions of one slot and the values they read. The command that passes it is the last. */
    private static final int MAX_BATCH_BYTES = 8 * 1024;

    private final Rpc rpc;
    private final Scheduler scheduler;
    private final Route route;
    private final Consumer<Operation> onExpiry;
    private final List<Operation> waiting = new ArrayList<>(2);
    private Effort spent = Effort.NONE;
    private long lastHintNs;

    /** A veto names no command, so after one that fits several, each gets a slot of its own. */
    private boolean oneChangeToASlot;

    /** {@code onExpiry} gets each operation that leaves because its time is up, and must call {@link #timeOut}. */
    Backlog(Rpc rpc, Route route, Consumer<Operation> onExpiry) {
        this.rpc = rpc;
        this.scheduler = rpc.scheduler();
        this.route = route;
        this.onExpiry = onExpiry;
    }

    void add(Operation operation) {
        operation.effortAtStart = spent;
        operation.startNs = scheduler.nowNs();
        boolean urgent = operation.request.priority() == Priority.FAILOVER;
        if (waiting.size() >= Driver.MAX_WAITING + (urgent ? PROMOTE_RESERVE : 0)) {
            hintAlone(operation, Driver.FULL_RETRY_NS);
            giveUp(operation, Outcome.Reason.OVERLOADED);
            return;
        }
        waiting.add(operation);
        operation.deadline = scheduler.after(operation.request.timeoutNs(), () -> expire(operation));
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    int size() {
        return waiting.size();
    }

    boolean any(Predicate<Operation> test) {
        for (Operation operation : waiting) {
            if (test.test(operation)) {
                return true;
            }
        }
        return false;
    }

    Priority priority() {
        Priority best = Priority.BACKGROUND;
        for (Operation operation : waiting) {
            if (operation.request.priority().compareTo(best) < 0) {
                best = operation.request.priority();
            }
        }
        return best;
    }

    /** The last epoch in which some operation needs a slot, or 0 if all only read. */
    long lastEpochToWrite() {
        long last = 0;
        for (Operation operation : waiting) {
            if (!operation.action.readOnly() && !operation.isOutsiderTo(route.record())) {
                last = Math.max(last, operation.inPlay() ? Action.ANY_EPOCH : operation.action.lastEpoch());
            }
        }
        return last;
    }

    /** How long the first operation has waited. */
    long ageNs() {
        return scheduler.nowNs() - waiting.get(0).startNs;
    }

    /** How long the first operation may still wait. */
    long leftNs() {
        return timeoutNs() - ageNs();
    }

    /** How long the first operation may wait in all. */
    long timeoutNs() {
        return waiting.get(0).request.timeoutNs();
    }

    void beginPrepare() {
        for (Operation operation : waiting) {
            operation.prepared = true;
            operation.sidelined = !operation.action.readOnly() && operation.isOutsiderTo(route.record());
        }
    }

    /**
     * The server to name as claimant, if the first operation is the promote of a known secondary. Only that server's
     * promote can cause the epoch's takeover, which is how it later tells that it was not the cause.
     */
    @Nullable
    String claim(Ballot ballot) {
        Operation first = waiting.get(0);
        VolumeRecord record = route.record();
        if (first.action instanceof Action.Promote promote
                && !first.inPlay()
                && record != null
                && route.barredIn() != promote.epoch()
                && record.isSecondary(promote.server(), promote.epoch())
                && lastEpochToWrite() == promote.epoch()) {
            first.claims.add(ballot);
            return promote.server();
        }
        return null;
    }

    /** A quorum of the first phase showed that no slot after this one was decided when it began. */
    void freshFrom(long slot, long generation) {
        for (Operation operation : waiting) {
            if (operation.prepared) {
                operation.freshFrom(slot, generation);
            }
        }
    }

    /**
     * Grants the promote that claimed this takeover. The takeover has no id and leaves no receipt, but only the
     * secondary's promote can have caused it, and a repeat of a granted promote is granted too.
     */
    void grantTakeover(CellState before, CellState after) {
        Operation first = waiting.isEmpty() ? null : waiting.get(0);
        if (first != null
                && !first.claims.isEmpty()
                && !first.inPlay()
                && first.action.lastEpoch() == before.record().epoch()
                && after.record().epoch() > before.record().epoch()
                && first.isFresh(after)) {
            answer(waiting.remove(0), new Result(Verdict.OK, after.record(), List.of()), after);
        }
    }

    /** Answers all that this decided state can answer: by its receipts, and as a read where nothing would change. */
    void settle(CellState state) {
        boolean behindWrite = false;
        int kept = 0;
        for (int i = 0; i < waiting.size(); i++) {
            Operation operation = waiting.get(i);
            boolean settled = operation.canUse(state)
                    && (settleByReceipt(operation, state)
                            || settleAsRead(operation, state, behindWrite)
                            || settleAsOutsider(operation, state)
                            || (!behindWrite && settleAsWithheld(operation, state)));
            if (!settled) {
                behindWrite |= !operation.action.readOnly();
                waiting.set(kept++, operation);
            }
        }
        while (waiting.size() > kept) {
            waiting.remove(waiting.size() - 1);
        }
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

    /** A server that the record does not name gets no slot, under its credential or its token. */
    private boolean settleAsOutsider(Operation operation, CellState state) {
        if (operation.isProposed() || !operation.isFresh(state) || mayChange(operation, state.record())) {
            return false;
        }
        Effect effect = operation.action.applyTo(state);
        if (effect.unchangedFrom(state) && (!operation.inPlay() || canNeverApply(operation.action, state))) {
            answer(operation, effect.result(), state);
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

    private boolean mayChange(Operation operation, VolumeRecord record) {
        Claims own = rpc.claims();
        return own == null ? !operation.isOutsiderTo(record) : !isDeniedBallots(record);
    }

    /** Whether the party has a credential, and no copy. */
    boolean isDeniedBallots(VolumeRecord record) {
        Claims own = rpc.claims();
        return own != null && !own.isServer(record.primary()) && !own.isServer(record.secondary());
    }

    /** Of an action that this state refuses: whether that binds the other tries of its key, as an epoch has one record. */
    private static boolean canNeverApply(Action action, CellState state) {
        boolean byRecord = !(action instanceof Transaction transaction)
                || transaction.conditions().stream()
                        .anyMatch(each -> each instanceof Condition.PrimaryIs && !each.holdsIn(state));
        long epoch = state.record().epoch();
        return state.deleted() || action.lastEpoch() < epoch || (action.lastEpoch() == epoch && byRecord);
    }

    /** Ends the writes that members under this pressure have no room for. Returns whether any write is left. */
    boolean refuseGrowth(CellState before, Pressure pressure) {
        for (Operation operation : growth(before, pressure)) {
            giveUp(operation, Outcome.Reason.FULL);
            waiting.remove(operation);
        }
        return lastEpochToWrite() > 0;
    }

    /** The writes that members under this pressure have no room for. */
    List<Operation> growth(CellState before, Pressure pressure) {
        var growth = new ArrayList<Operation>();
        CellState state = before;
        for (Operation operation : waiting) {
            if (operation.action.readOnly() || !operation.canUse(before)) {
                continue;
            }
            Effect effect = operation.action.applyTo(state);
            // One that is proposed could end only in doubt.
            if (!operation.isProposed() && Growth.forbids(pressure, operation.action, state, effect)) {
                growth.add(operation);
            } else {
                state = effect.state();
            }
        }
        return growth;
    }

    /** The first writes, as the value for the slot after this state. From now on they are in play. */
    Batch propose(CellState before) {
        var commands = new ArrayList<Command>();
        CellState state = before;
        int bytes = 0;
        for (Operation operation : waiting) {
            if (commands.size() == MAX_BATCH_COMMANDS || bytes > MAX_BATCH_BYTES) {
                break;
            }
            if (!operation.action.readOnly() && !operation.isOutsiderTo(before.record())) {
                if (!operation.canFollow(commands, before, state)) {
                    break;
                }
                Effect effect = operation.action.applyTo(state);
                state = effect.state();
                bytes += operation.sizeBytes + effect.result().valueBytes();
                commands.add(operation.propose(before));
                if (oneChangeToASlot && operation.mayBeVetoed()) {
                    break;
                }
            }
        }
        return Batch.proposing(before, commands);
    }

    /** Judges by the value, as the operation that members object to may have ended since. */
    void blameVetoOf(Batch value) {
        List<Command> suspects = value.commands().stream()
                .filter(command ->
                        command.id() != Command.ANONYMOUS && command.action().endsEpoch())
                .toList();
        if (suspects.size() == 1) {
            waiting.stream()
                    .filter(operation -> operation.mayBeVetoed() && operation.isProposedAs(suspects.get(0)))
                    .forEach(operation -> operation.refusal = Verdict.BARRED);
        }
        oneChangeToASlot = true;
    }

    /** Writes keep their order, so a promote would wait for as long as members defer these. */
    void abandonAttaches() {
        waiting.removeIf(operation -> {
            boolean attaches =
                    operation.action instanceof Action.Attach || operation.action instanceof Action.Switchover;
            if (attaches) {
                giveUp(operation, Outcome.Reason.NO_MAJORITY);
            }
            return attaches;
        });
    }

    void abandon(Outcome.Reason reason) {
        waiting.forEach(operation -> giveUp(operation, reason));
        waiting.clear();
    }

    /** After a fault, which may have struck in the middle of any method here. Nothing is claimed of any operation. */
    void abort() {
        for (Operation operation : waiting) {
            if (!operation.finished) {
                finish(
                        operation,
                        new Outcome.Unknown(Outcome.Reason.NO_MAJORITY, spent.since(operation.effortAtStart)));
            }
        }
        waiting.clear();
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

    /** The hint counts for this operation, and not for the others that wait. */
    private void hintAlone(Operation operation, long retryAfterNs) {
        operation.effortAtStart = operation.effortAtStart.plus(new Effort(0, 0, -1));
        lastHintNs = retryAfterNs;
    }

    private void expire(Operation operation) {
        waiting.remove(operation);
        onExpiry.accept(operation);
    }

    /** {@code hintNs} says when to try again if overload may be the cause, and is 0 otherwise. */
    void timeOut(Operation operation, long hintNs) {
        if (hintNs > 0) {
            hintAlone(operation, hintNs);
        }
        boolean hinted = spent.hints() > operation.effortAtStart.hints();
        giveUp(operation, hinted ? Outcome.Reason.OVERLOADED : Outcome.Reason.NO_MAJORITY);
    }

    private void answer(Operation operation, Result result, CellState state) {
        Effort effort = spent.since(operation.effortAtStart);
        var answered = new Outcome.Answered(result, state, effort, operation.isFresh(state));
        if (result.verdict() == Verdict.OK || !operation.mayHaveTakenOver(state)) {
            finish(operation, answered);
            return;
        }
        // Refusing a promote whose own takeover went through and was then overtaken, or may yet go through, would be a
        // lie.
        var unknown = new Outcome.Unknown(Outcome.Reason.FORGOTTEN, effort);
        if (operation.isOpenIn(state)) {
            route.barredIn(operation.action.lastEpoch());
            finish(operation, unknown);
        } else {
            retire(operation);
            TakeoverInquiry.ask(rpc, operation, state, another -> operation.done.accept(another ? answered : unknown));
        }
    }

    private void giveUp(Operation operation, Outcome.Reason reason) {
        Effort effort = spent.since(operation.effortAtStart);
        long hintNs = switch (reason) {
            case OVERLOADED -> lastHintNs;
            case FULL -> Shortages.KEPT_NS;
            default -> 0;
        };
        if (operation.isProposed() || operation.mayHaveTakenOver(route.stateOrOutline())) {
            finish(operation, new Outcome.Unknown(reason, effort));
        } else if (operation.inPlay()) {
            finish(operation, new Outcome.Unknown(reason, hintNs, effort, true));
        } else {
            finish(operation, new Outcome.NotApplied(reason, hintNs, effort));
        }
    }

    private void finish(Operation operation, Outcome outcome) {
        retire(operation);
        scheduler.soon(() -> operation.done.accept(outcome));
    }

    private static void retire(Operation operation) {
        Invariant.check(!operation.finished, "an operation ended twice");
        operation.finished = true;
        operation.deadline.cancel();
    }
}
