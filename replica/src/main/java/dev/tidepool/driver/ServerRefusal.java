package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a receipt says that a change of the record was refused for the sake of a server. No stored verdict says so, but a
 * change that the receipt's own record allows can have been refused for nothing else. The number of keys that an
 * attach's refusal read tells the reason. With none, as from 0.5.0, it may be either.
 */
public final class ServerRefusal {
    private static final Bytes NO_SUCH_SERVER_KEY = Bytes.utf8("\0no such server");
    private static final Transaction BARRED = reading(NO_SUCH_SERVER_KEY, Bytes.utf8("\0barred"));

    private ServerRefusal() {}

    private static Transaction reading(Bytes... keys) {
        return new Transaction(Transaction.REFUSAL.conditions(), List.of(keys), Transaction.REFUSAL.writes());
    }

    /** What to propose in the place of the change. One with no key reads its own receipt. */
    static Action spell(Action change, boolean keyed) {

        return keyed && change instanceof Action.Attach ? BARRED : Transaction.REFUSAL;
    }

    /**
     * The answer that this receipt of the action stands for, or null if its reason is lost.
     *
     * @param state any of its cell
     * @param found the reason that this try has found for itself, if any
     */
    public static @Nullable Result read(Action action, Result receipt, CellState state, @Nullable Verdict found) {
        if (receipt.verdict() != Verdict.REFUSED || !action.endsEpoch()) {
            return receipt;
        }
        CellState then = CellState.first(state.cell(), state.membership().seats(), state.name(), receipt.record());
        boolean allowed = action.applyTo(then).result().verdict() == Verdict.OK;
        Verdict why = allowed ? reasonIn(action, receipt, found) : Verdict.REFUSED;
        return why == null ? null : new Result(why, receipt.record(), List.of());
    }

    private static @Nullable Verdict reasonIn(Action action, Result receipt, @Nullable Verdict found) {
        int reads = receipt.values().size();
        if (reads == 0 && action instanceof Action.Attach) {
            return found;
        }
        return reads == 1 ? Verdict.NO_SUCH_SERVER : Verdict.BARRED; // Only 0.6.0 stored the former.
    }
}
