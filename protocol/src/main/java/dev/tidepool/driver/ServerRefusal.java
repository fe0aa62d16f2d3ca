package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.wire.Bytes;
import java.util.List;

/**
 * How a receipt says that a change of the record was refused for the sake of a server. No stored verdict says so, but a
 * change that the receipt's own record allows can have been refused for nothing else.
 */
public final class ServerRefusal {
    /** It reads a key, so that its receipt has a value and the one for a bar has none. */
    private static final Transaction NO_SUCH_SERVER = new Transaction(
            Transaction.REFUSAL.conditions(), List.of(Bytes.utf8("\0no such server")), Transaction.REFUSAL.writes());

    private ServerRefusal() {}

    /** What to propose in the place of the change. */
    static Action spell(Verdict why) {
        return why == Verdict.NO_SUCH_SERVER ? NO_SUCH_SERVER : Transaction.REFUSAL;
    }

    /** The answer that this receipt of the action stands for. The state is any of its cell. */
    public static Result read(Action action, Result receipt, CellState state) {
        if (receipt.verdict() != Verdict.REFUSED || !Operation.changesRecord(action)) {
            return receipt;
        }
        CellState then = CellState.first(state.cell(), state.membership().seats(), state.name(), receipt.record());
        Verdict forServer = receipt.values().isEmpty() ? Verdict.BARRED : Verdict.NO_SUCH_SERVER;
        boolean allowed = action.applyTo(then).result().verdict() == Verdict.OK;
        return new Result(allowed ? forServer : Verdict.REFUSED, receipt.record(), List.of());
    }
}
