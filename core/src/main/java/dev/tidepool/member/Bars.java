package dev.tidepool.member;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.BarNotice;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Vote;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a member refuses for the sake of barred storage servers, from memory. It never refuses a value that may have been
 * decided, so a bar succeeds only once no member has such a vote, or would cast one. See journal/bars.md.
 */
public final class Bars {
    private Predicate<String> barred = server -> false;
    private Predicate<String> settled = server -> false;
    private LongPredicate uncheckedSeat = cell -> false;
    private BooleanSupplier current = () -> true;
    private BooleanSupplier unchecked = () -> false;

    private BooleanSupplier mayBeOld = () -> false;
    private Predicate<String> told = server -> false;
    private LongPredicate behind = cell -> false;
    private LongPredicate unproven = cell -> false;
    private Consumer<CellState> onFallingBehind = state -> {};

    /** The listener hears of each cell in which the node may have missed a bar, which is {@code behind} until it knows. */
    public void catchUpWith(Consumer<CellState> listener, LongPredicate isBehind) {
        onFallingBehind = listener;
        behind = isBehind;
    }

    /** Before the state is stored. A bar leaves no notice in a cell of which the node is no member at the time. */
    void learning(int node, @Nullable CellState old, CellState decided) {
        boolean stayed = old != null
                && (decided.generation() == old.generation()
                        || (decided.generation() == old.generation() + 1
                                && old.membership().seatOf(node) != null));
        if ((old == null || !stayed || isWarned(node, old, decided) || doubtsNewcomers(old, decided))
                && !decided.isSystem()
                && !decided.deleted()
                && decided.membership().seatOf(node) != null) {
            onFallingBehind.accept(decided);
        }
    }

    /** A notice does not name a node that saved its bar, though that one may have started on another disk since. */
    public boolean isWarned(int node, CellState old, CellState decided) {
        return unchecked.getAsBoolean()
                ? BarNotice.mayLieBetween(old, decided)
                : BarNotice.mayLieBetween(node, old, decided);
    }

    public void heedEveryNoticeWhile(BooleanSupplier diskMayHaveBeenAway) {
        unchecked = diskMayHaveBeenAway;
    }

    /** No notice tells of a node that missed a bar and was seated later, so an old disk cannot rely on its word. */
    private boolean doubtsNewcomers(CellState old, CellState decided) {
        return decided.generation() != old.generation()
                && mayBeOld.getAsBoolean()
                && !old.membership().nodes().containsAll(decided.membership().nodes());
    }

    public void doubtNewcomersWhile(BooleanSupplier diskMayBeOld) {
        mayBeOld = diskMayBeOld;
    }

    /** A bar that the node has may have been lifted. */
    boolean isUnsureOf(long cell, Batch value) {
        return behind.test(cell) && !wasToldOf(value);
    }

    /** The node need not doubt what it knows of these servers. */
    public void trustFor(Predicate<String> servers) {
        told = servers;
    }

    private boolean wasToldOf(Batch value) {
        return value.servers().stream().allMatch(told);
    }

    public void follow(Predicate<String> isBarred) {
        barred = isBarred;
    }

    /**
     * Not even an override attaches these servers. Only an original that slept through the bar can have voted for that.
     *
     * @param hasUncheckedSeat the cells in which a new seat or a notice awaits a check for bars
     */
    public void refuseOverridesFor(Predicate<String> settledServers, LongPredicate hasUncheckedSeat) {
        settled = settledServers;
        uncheckedSeat = hasUncheckedSeat;
    }

    /** Attaches also wait in the cells whose own members have yet to show the node their bars. */
    public void deferIn(LongPredicate cells) {
        unproven = cells;
    }

    public void deferUntil(BooleanSupplier rosterIsCurrent) {
        current = rosterIsCurrent;
    }

    /** An old disk may lack a bar. Once that has succeeded, no record names its server, so only an attach could. */
    boolean defers(ReplicaRow row, Batch value, Boots lives) {
        long cell = row.cell();
        for (int i = 0; i < value.commands().size(); i++) {
            if (value.commands().get(i).action() instanceof Action.Attach) {
                // A failover may wait behind an override, so after a mere reboot that needs no node outside the cell.
                return value.overridesVeto()
                        ? row.isAnchored()
                                && !lives.isEmpty()
                                && (unproven.test(cell) || (behind.test(cell) && uncheckedSeat.test(cell)))
                        : !wasToldOf(value) && (mayLackNewsIn(cell) || unproven.test(cell));
            }
        }
        return false;
    }

    /** Whether a bar or a revocation may have succeeded without this member. */
    public boolean mayLackNewsIn(long cell) {
        return behind.test(cell) || !current.getAsBoolean();
    }

    /** Whether the node is sure that the server is barred, as far as the slots that it has learned of this cell go. */
    public boolean isSurelyBarred(String server, long cell) {
        return barred.test(server) && (!behind.test(cell) || told.test(server));
    }

    boolean refusesTakeover(@Nullable String secondary) {
        return secondary != null && barred.test(secondary);
    }

    /** Of a new cell's first state. */
    boolean refuses(CellState state) {
        return state.slot() == 0
                && (barred.test(state.record().primary())
                        || refusesTakeover(state.record().secondary()));
    }

    /** Whether the vote would give a barred server an epoch or a copy, or let it hand its own data on. */
    boolean vetoes(Vote vote, ReplicaRow row) {
        if (vote.value().overridesVeto()) {
            return row.isAnchored()
                    && vote.value().commands().stream()
                            .anyMatch(each ->
                                    each.action() instanceof Action.Attach attach && settled.test(attach.secondary()));
        }
        for (Command command : vote.value().commands()) {
            Action action = command.action();
            if ((action instanceof Action.Promote promote && barred.test(promote.server()))
                    || (action instanceof Action.Takeover && refusesTakeover(row.secondary()))
                    || (action instanceof Action.Attach attach && vetoes(attach))) {
                return true;
            }
        }
        return false;
    }

    private boolean vetoes(Action.Attach attach) {
        return barred.test(attach.secondary()) || (barred.test(attach.server()) && !attach.namesStandIn());
    }
}
