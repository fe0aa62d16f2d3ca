package dev.tidepool.member;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Vote;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a member refuses for the sake of barred storage servers, from memory. It never refuses a value that may have been
 * decided, so a bar succeeds only once no member has such a vote, or would cast one. See journal/bars.md.
 */
public final class Bars {
    private Predicate<String> barred = server -> false;
    private Predicate<String> unknown = server -> false;
    private BooleanSupplier current = () -> true;
    private LongConsumer onVeto = cell -> {};

    public void onVeto(LongConsumer listener) {
        onVeto = listener;
    }

    void vetoedIn(long cell) {
        onVeto.accept(cell);
    }

    public void follow(Predicate<String> isBarred, Predicate<String> isUnknown) {
        barred = isBarred;
        unknown = isUnknown;
    }

    public void deferUntil(BooleanSupplier rosterIsCurrent) {
        current = rosterIsCurrent;
    }

    /** An old disk may lack a bar. Once that has succeeded, no record names its server, so only an attach could. */
    boolean defers(Batch value) {
        return !current.getAsBoolean()
                && !value.overridesVeto()
                && value.commands().stream().anyMatch(command -> command.action() instanceof Action.Attach);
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
            return false;
        }
        for (Command command : vote.value().commands()) {
            Action action = command.action();
            if ((action instanceof Action.Promote promote && barred.test(promote.server()))
                    || (action instanceof Action.Takeover && refusesTakeover(row.secondary()))
                    || (action instanceof Action.Attach attach && vetoes(attach, vote.ballot()))) {
                return true;
            }
        }
        return false;
    }

    /** An attach in the kept ballot comes with no look-up. If this node is merely behind, any other ballot gets past. */
    private boolean vetoes(Action.Attach attach, Ballot ballot) {
        return barred.test(attach.secondary())
                || (barred.test(attach.server()) && !attach.namesStandIn())
                || (ballot.equals(Ballot.KEPT) && unknown.test(attach.secondary()));
    }
}
