package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Effect;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.Asker;
import dev.tidepool.env.Claims;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Scheduler;
import dev.tidepool.limits.Growth;
import dev.tidepool.limits.Pressure;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Priority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The operations that wait for one cell, in order, and what they need of the next round. */
final class Backlog {
    private static final int PROMOTE_RESERVE = 16;

    /** Half the receipts that a cell keeps, so that one slot never wipes out those of the one before. */
    private static final int MAX_BATCH_COMMANDS = 32;

    /** For the actions of one slot and the values they read. The command that passes it is the last. */
    private static final int MAX_BATCH_BYTES = 8 * 1024;

    private final Scheduler scheduler;
    private final Route route;
    private final Outcomes outcomes;
    private final Consumer<Operation> onExpiry;
    private final List<Operation> waiting = new ArrayList<>(2);

    /** A veto names no command, so after one that fits several, each gets a slot of its own. */
    private boolean oneChangeToASlot;

    /** {@code onExpiry} gets each operation that leaves because its time is up, and must end it. */
    Backlog(Scheduler scheduler, Route route, Outcomes outcomes, Consumer<Operation> onExpiry) {
        this.scheduler = scheduler;
        this.route = route;
        this.outcomes = outcomes;
        this.onExpiry = onExpiry;
    }

    void add(Operation operation) {
        operation.effortAtStart = outcomes.spent();
        operation.startNs = scheduler.nowNs() - (operation.errand == null ? 0 : operation.errand.waitedNs);
        if (waiting.size() >= Driver.MAX_QUEUED + (operation.isFailover() ? PROMOTE_RESERVE : 0)) {
            outcomes.turnAway(operation, RetryHints.FULL_MS * Scheduler.MS);
            return;
        }
        waiting.add(operation);
        operation.deadline = scheduler.after(operation.request.timeoutNs(), () -> expire(operation));
    }

    private void expire(Operation operation) {
        waiting.remove(operation);
        onExpiry.accept(operation);
    }

    void trace(String phase) {
        for (Operation operation : waiting) {
            if (operation.trail != null) {
                operation.trail.note(phase, Trail.ALL_MEMBERS, scheduler.nowNs());
            }
        }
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
            if (!operation.takesNoSlotAfter(route.record())) {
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
        return waiting.get(0).timeoutNs();
    }

    /** Returns the callers whose credentials the members must judge. The round serves no others. */
    List<Asker> beginPrepare() {
        letPromotesPassOthersWork();
        List<Asker> named = List.of();
        boolean full = false;
        for (Operation operation : waiting) {
            Asker asker = operation.asker();
            if (asker.claims() != null && !full && !named.contains(asker)) {
                full = named.size() == Asker.MAX_NAMED;
                named = named.isEmpty() ? new ArrayList<>(2) : named;
                if (!full) {
                    named.add(asker);
                }
            }
            operation.prepared = !full;
            operation.sidelined = !operation.action.readOnly() && operation.isOutsiderTo(route.record());
        }
        return named;
    }

    /** A quorum of the first phase showed that no slot after this one was decided when it began. */
    void freshFrom(long slot, long generation) {
        for (Operation operation : waiting) {
            if (operation.prepared) {
                operation.freshFrom(slot, generation);
            }
        }
    }

    /** Answers all that this decided state can answer: by its receipts, and as a read where nothing would change. */
    void settle(CellState state) {
        boolean behindWrite = false;
        int kept = 0;
        for (int i = 0; i < waiting.size(); i++) {
            Operation operation = waiting.get(i);
            if (!outcomes.settle(operation, state, behindWrite)) {
                behindWrite |= !operation.action.readOnly();
                waiting.set(kept++, operation);
            }
        }
        while (waiting.size() > kept) {
            waiting.remove(waiting.size() - 1);
        }
    }

    /** Ends the writes that members under this pressure have no room for. Returns whether any write is left. */
    boolean refuseGrowth(CellState before, Pressure pressure, boolean evenIfProposed) {
        for (Operation operation : growth(before, pressure, evenIfProposed)) {
            outcomes.giveUp(operation, Outcome.Reason.FULL);
            waiting.remove(operation);
        }
        return lastEpochToWrite() > 0;
    }

    /** The writes that members under this pressure have no room for. */
    List<Operation> growth(CellState before, Pressure pressure, boolean evenIfProposed) {
        var growth = new ArrayList<Operation>();
        CellState state = before;
        for (Operation operation : waiting) {
            if (operation.action.readOnly()) {
                continue;
            }
            Effect effect = operation.action.applyTo(state);
            // One that is proposed could end only in doubt. A failover's put is small, and hosts wait for it.
            if ((evenIfProposed || !operation.isProposed())
                    && !operation.isFailover()
                    && Growth.forbids(pressure, operation.action, state, effect)) {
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
        boolean promotes = false;
        for (Operation operation : waiting) {
            if (commands.size() == MAX_BATCH_COMMANDS || bytes > MAX_BATCH_BYTES) {
                break;
            }
            if (!operation.takesNoSlotAfter(before.record())) {
                if (operation.errand != null && !mayLead(operation, state)) {
                    break;
                }
                // Members defer a whole value for the sake of one attach in it.
                if ((promotes && operation.attaches()) || !operation.canFollow(commands, before, state)) {
                    break;
                }
                promotes |= operation.isFailover();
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

    /** Takes back the only value that any waiting operation was put in, which no member has seen. */
    void withdrawUnsent() {
        waiting.forEach(Operation::withdraw);
    }

    /** A credential counts only if the round named it, and its server still has a copy after the earlier commands. */
    private static boolean mayLead(Operation operation, CellState soFar) {
        return (operation.prepared || operation.asker().claims() == null)
                && !operation.isOutsiderTo(soFar.record())
                && !operation.isStranded();
    }

    /** Who asked for each command of a value that {@link #propose} has just made. One with no id goes with the next. */
    List<Asker> askersOf(Batch value) {
        var askers = new ArrayList<Asker>(value.commands().size());
        int at = 0;
        for (int i = 0; i < value.commands().size(); i++) {
            Command command = value.commands().get(i);
            if (command.id() != Command.ANONYMOUS) {
                while (!waiting.get(at).isProposedAs(command)) {
                    at++;
                }
                while (askers.size() <= i) {
                    askers.add(waiting.get(at).asker());
                }
            }
        }
        return askers;
    }

    /** A member has refused the credential. Returns whether any operation of another caller waits. */
    boolean noteDenial(Claims claims, Denial why) {
        boolean others = false;
        for (Operation operation : waiting) {
            if (operation.errand != null && claims.equals(operation.asker().claims())) {
                operation.errand.denied(why);
            } else {
                others = true;
            }
        }
        return others;
    }

    /** Ends some of a leader's operations. Unless that is final, their callers may send them again. */
    void dismiss(Predicate<Operation> which, boolean isFinal) {
        waiting.removeIf(operation -> {
            boolean ends = which.test(operation);
            if (ends && isFinal) {
                outcomes.giveUp(operation, Outcome.Reason.NO_MAJORITY);
            } else if (ends) {
                outcomes.displace(operation);
            }
            return ends;
        });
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

    /** That may be a thousand writes. A promote keeps the order of its own request, and passes nothing that is proposed. */
    private void letPromotesPassOthersWork() {
        int place = 0;
        for (int i = 0; i < waiting.size(); i++) {
            Operation each = waiting.get(i);
            if (i > place
                    && each.action instanceof Action.Promote
                    && each.errand != null
                    && each.errand.isFirstWrite()) {
                waiting.add(place++, waiting.remove(i));
            } else if (each.isFailover() || each.isProposed()) {
                place = i + 1;
            }
        }
    }

    /** Otherwise a promote would wait for as long as members defer an attach. The other writes keep their order. */
    void letPromotesPassAttaches() {
        for (int i = 0; i < waiting.size(); i++) {
            if (waiting.get(i).attaches()) {
                waiting.subList(i, waiting.size()).sort(Comparator.comparing(each -> !each.isFailover()));
                return;
            }
        }
    }

    void abandon(Outcome.Reason reason) {
        waiting.forEach(operation -> outcomes.giveUp(operation, reason));
        waiting.clear();
    }

    /** After a fault, which may have struck in the middle of any method here. Nothing is claimed of any operation. */
    void abort() {
        waiting.forEach(outcomes::abort);
        waiting.clear();
    }
}
