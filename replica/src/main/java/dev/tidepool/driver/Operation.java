package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Effect;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Asker;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One request on its way, and what is known of its tries. */
final class Operation {
    private static final long NEVER = -1;

    final Request request;
    final Action action;
    final int sizeBytes;
    final Consumer<Outcome> done;

    /** Null unless a leader runs it for a caller. */
    final @Nullable Errand errand;

    @Nullable
    Trail trail;

    long startNs;
    Scheduler.Timer deadline = () -> {};
    Effort effortAtStart = Effort.NONE;

    /** Whether the running first phase began after this did, so that its replies say something about the present. */
    boolean prepared;

    /** Why it may not take effect, if a server that it names is the cause. It is then proposed as a refusal. */
    @Nullable
    Verdict refusal;

    /** Whether the running first phase left it out, since its server had no copy in the known record. */
    boolean sidelined;

    /** Whether it has waited in vain to hear if a member is still full. */
    boolean awaitedRoom;

    /** Whether it has a receipt, and waits only until its caller may be shown the state. */
    boolean hasReceipt;

    boolean finished;

    private final long id;

    /** The ids under which a receipt of it may be. */
    private final List<Long> spellings;

    /** Whether other drivers may propose it too, at any time. */
    private final boolean shared;

    /** For a shared one: the newest state up to which it is known not to have been applied. */
    private @Nullable CellState absentFrom;

    private long stamp;
    private long proposedFor = NEVER;
    private long freshFromSlot = NEVER;
    private long freshInGeneration = NEVER;

    Operation(Request request, @Nullable Errand errand, RandomGenerator random, Consumer<Outcome> done) {
        this.errand = errand;
        this.request = request;
        this.action = request.action();
        this.done = done;
        this.sizeBytes = request.checkedSizeBytes();
        Request.Key key = action.readOnly() ? null : request.key();
        this.shared = key != null;
        this.id = action instanceof Action.Reseat ? Command.ANONYMOUS : key != null ? key.id() : random.nextLong() | 1;
        this.spellings = key != null ? key.spellings() : List.of(id);
        this.stamp = key != null ? key.stamp() : 0;
        this.absentFrom = key != null ? key.absentFrom() : null;
    }

    /** Whether some slot might yet decide it. Then only a slot can refuse it. */
    boolean inPlay() {
        return shared || proposedFor != NEVER;
    }

    /** A volume is short of a copy until it is done. One that is bound to be refused must not hold off one that is not. */
    boolean isUrgent(@Nullable VolumeRecord known) {
        if (refusal != null) {
            return false;
        }
        if (action instanceof Action.Promote promote) {
            return known == null || isAheadOf(known) || (isIn(known) && known.hasCopyOn(promote.server()));
        }
        if (action instanceof Action.Attach attach) {
            return known == null
                    || isAheadOf(known)
                    || (isIn(known) && known.primary().equals(attach.server()));
        }
        return isFailover();
    }

    boolean isFailover() {
        return request.priority() == Priority.FAILOVER;
    }

    boolean attaches() {
        return action instanceof Action.Attach || action instanceof Action.Switchover;
    }

    private boolean isAheadOf(VolumeRecord record) {
        return record.epoch() < action.lastEpoch();
    }

    private boolean isIn(VolumeRecord record) {
        return record.epoch() == action.lastEpoch();
    }

    boolean mayBeVetoed() {
        return refusal == null && action.endsEpoch();
    }

    /** Whether it is for a server with no copy. Such a one takes no slot, where it would push out the receipts of others. */
    boolean isOutsiderTo(@Nullable VolumeRecord record) {
        return record != null && (errand == null ? request.isOutsiderTo(record) : errand.isOutsiderTo(request, record));
    }

    /** Whether it is a try whose epoch is over. No slot can change its answer. */
    boolean isTooLateFor(@Nullable VolumeRecord record) {
        return is(Errand.Kind.TRY) && !isProposed() && record != null && action.lastEpoch() < record.epoch();
    }

    boolean takesNoSlotAfter(@Nullable VolumeRecord record) {
        return action.readOnly() || hasReceipt || isOutsiderTo(record) || isTooLateFor(record);
    }

    /** Whether its caller's earlier write has left with no answer. Nothing holds a promote back. */
    boolean isStranded() {
        return errand != null && !(action instanceof Action.Promote) && errand.wouldPassAnEarlierWrite();
    }

    /** Its caller carries no state, and so would be stuck at new seats that lack theirs. */
    boolean awaitsInstall(Route route) {
        return errand != null
                && route.location().generation() > Math.max(errand.generation, route.installedGeneration());
    }

    long timeoutNs() {
        return request.timeoutNs() + (errand == null ? 0 : errand.waitedNs);
    }

    /** The result of a read in the place of a slot. No receipt could show a key's other tries the same values, so it has none. */
    Result unbound(Result result) {
        return shared && !is(Errand.Kind.TRY) ? new Result(result.verdict(), result.record(), List.of()) : result;
    }

    Asker asker() {
        return errand == null ? Asker.NODE : errand.asker;
    }

    private boolean is(Errand.Kind kind) {
        return errand != null && errand.kind == kind;
    }

    boolean isProposedAs(Command command) {
        return isProposed() && id == command.id();
    }

    boolean isProposed() {
        return proposedFor != NEVER;
    }

    /** Whether it has a key, and this state would give it a refusal that must leave no receipt. */
    boolean isWithheldIn(CellState state) {
        if (!shared || !action.endsEpoch()) {
            return false;
        }
        Verdict own = verdictIn(state);
        Verdict verdict = own == Verdict.OK && refusal != null ? refusal : own;
        return KeyRules.mayBeOverturned(action, new Result(verdict, state.record(), List.of()));
    }

    private Verdict verdictIn(CellState state) {
        return action.applyTo(state).result().verdict();
    }

    /** Whether it may come next in the slot after {@code before}, whose earlier commands lead to {@code soFar}. */
    boolean canFollow(List<Command> earlier, CellState before, CellState soFar) {
        if (!shared) {
            return true;
        }
        // An earlier try of a repeat may have been granted, so it must not be refused for a change in its own slot.
        boolean outdated = isBlindRepeatIn(before) && verdictIn(soFar) != Verdict.OK;
        boolean respelled = false;
        for (Command command : earlier) {
            // A cell skips a second command with one id, and a leader must know the state that each will find.
            respelled |= (command.id() != id || errand != null) && spellings.contains(command.id());
        }
        return !isWithheldIn(before) && !outdated && !respelled;
    }

    Command propose(CellState before) {
        if (!inPlay() || is(Errand.Kind.CANCEL)) {
            stamp = before.receipts().nextStamp();
        }
        proposedFor = before.slot() + 1;
        // A value stands for one slot, so a stamp that passes the horizon there cannot let it be applied twice.
        boolean overtaken = shared && before.receipts().mayHaveDropped(stamp) && !forgottenBy(before);
        return new Command(
                id,
                overtaken ? before.receipts().nextStamp() : stamp,
                refusal == null ? Oversized.trim(action, before.maxKeyBytes()) : ServerRefusal.spell(action, shared));
    }

    void withdraw() {
        proposedFor = NEVER;
    }

    @Nullable
    Result receiptIn(CellState state) {
        if (action instanceof Action.Reseat reseat) {
            return reseat.shownBy(state);
        }
        Result receipt = null;
        for (int i = 0; inPlay() && receipt == null && i < spellings.size(); i++) {
            receipt = state.receipts().find(spellings.get(i));
        }
        return receipt;
    }

    boolean forgottenBy(CellState state) {
        if (is(Errand.Kind.CANCEL)) {
            return false;
        }
        if (shared && action instanceof Action.Promote) {
            return !isTrackedTo(state) && verdictIn(state) != Verdict.OK; // Each try may have had another stamp.
        }
        // It would have ended its epoch, and with no key it has no other tries that a lost refusal should bind.
        boolean provenAbsent = !shared
                && action.endsEpoch()
                && isOpenIn(state)
                && !state.membership().isSealed();
        return inPlay()
                && !provenAbsent
                && id != Command.ANONYMOUS
                && state.receipts().mayHaveDropped(stamp)
                && !isTrackedTo(state);
    }

    /** A promote needs no receipt while the record shows what it asked for. */
    @Nullable
    Result grantAsRepeatIn(CellState state) {
        if (shared || !(action instanceof Action.Promote) || !isFresh(state)) {
            return null;
        }
        Effect effect = action.applyTo(state);
        return effect.unchangedFrom(state) && effect.result().verdict() == Verdict.OK ? effect.result() : null;
    }

    /** Whether this state would have its receipt, however high the horizon. */
    private boolean isTrackedTo(CellState state) {
        return (absentFrom != null && state.lacksOnlyReceiptsOf(absentFrom))
                || (shared && KeyRules.isUnsettledIn(action, state));
    }

    /** Whether this state grants it as a repeat, and cannot tell if another try was granted. */
    private boolean isBlindRepeatIn(CellState state) {
        return KeyRules.isRepeatIn(action, state) && !isTrackedTo(state);
    }

    /** A value stands only for the slot it was proposed in, so once that is decided without it, it is out of play. */
    void missingFrom(CellState state) {
        if (state.slot() >= proposedFor) {
            proposedFor = NEVER;
        }
        boolean isNews = absentFrom == null || absentFrom.cell() != state.cell() || absentFrom.slot() < state.slot();
        if (shared && isNews && !isBlindRepeatIn(state)) {
            absentFrom = state;
        }
    }

    /** Notes that, unless the seats change, no slot after this one had been decided when the operation began. */
    void freshFrom(long slot, long generation) {
        if (generation != freshInGeneration || slot < freshFromSlot) {
            freshFromSlot = slot;
            freshInGeneration = generation;
        }
    }

    /** Whether this decided state was the current one at some moment since the operation began. */
    boolean isFresh(CellState state) {
        return state.generation() == freshInGeneration && state.slot() >= freshFromSlot;
    }

    private boolean isOpenIn(CellState state) {
        return !state.deleted() && state.record().epoch() <= action.lastEpoch();
    }
}
