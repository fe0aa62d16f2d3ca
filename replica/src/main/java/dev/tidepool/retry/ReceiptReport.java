package dev.tidepool.retry;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.KeyRules;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one member knows of a command.
 *
 * @param state its newest decided state, if it has any
 * @param result null if neither that state nor the member's memory has the command's receipt
 * @param horizon no receipt that the member lacks has a higher stamp
 * @param refusalHorizon if it lacks a refusal of this command, that has no higher stamp
 * @param reach it lacks no receipt of this epoch or a later one
 */
record ReceiptReport(@Nullable CellState state, @Nullable Result result, long horizon, long refusalHorizon, long reach)
        implements Writable {
    static final Method<Question, ReceiptReport> METHOD =
            new Method<>(MethodCode.RECEIPT, Question::read, ReceiptReport::read).openTo(Role.SERVER);

    static final ReceiptReport TELLS_NOTHING = new ReceiptReport(null, null, 0, 0, Receipts.NO_REACH);

    private static final int REACH_TAG = 1;
    private static final List<Verdict> VERDICTS = List.of(Verdict.values());

    /** Names a command of a cell. */
    record Question(long cell, long id) implements Writable {
        private static Question read(WireReader in) {
            return new Question(in.int64(), in.int64());
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell).int64(id);
        }
    }

    /** Null unless it is that cell's, and shows all that was decided. */
    @Nullable
    CellState openStateOf(long cell) {
        return state == null || state.cell() != cell || state.membership().isSealed() ? null : state;
    }

    /** Whether the member would have a receipt of the key, had any try settled it up to its state. */
    boolean rulesOut(Action action, long stamp) {
        if (state == null || result != null) {
            return false;
        }
        if (KeyRules.isWithinReach(action, reach)) {
            return true;
        }
        if (action instanceof Action.Promote) {
            return false;
        }
        // An epoch ends only once, so while it is open the member need only have every refusal.
        boolean neverGranted = action.endsEpoch() && state.record().epoch() <= action.lastEpoch();
        return stamp > horizon || (neverGranted && stamp > refusalHorizon);
    }

    private static ReceiptReport read(WireReader in) {
        CellState state = in.optional(CellState::read);
        Result result = in.optional(
                each -> new Result(each.oneOf(VERDICTS), VolumeRecord.read(each), each.list(WireReader::bytes)));
        long horizon = in.varint();
        in.varint(); // The age of the member's memory.
        long refusalHorizon = in.hasMore() ? in.varint() : horizon;
        Long reach = Fields.readTrailing(in).get(REACH_TAG, WireReader::varint);
        return new ReceiptReport(
                state, result, horizon, refusalHorizon, reach != null ? reach : horizon == 0 ? 0 : Receipts.NO_REACH);
    }

    @Override
    public void write(WireWriter out) {
        out.optional(state, WireWriter::value);
        out.optional(
                result,
                (each, found) -> each.varint(VERDICTS.indexOf(found.verdict()))
                        .value(found.record())
                        .list(found.values(), WireWriter::bytes));
        // Release 0.8.0 expects the zero.
        out.varint(horizon).varint(0).varint(refusalHorizon);
        Fields.NONE
                .with(REACH_TAG, reach == Receipts.NO_REACH ? null : field -> field.varint(reach))
                .writeTrailing(out);
    }
}
