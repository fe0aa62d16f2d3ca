package dev.tidepool.retry;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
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
 * @param completeForNs no receipt that it lacks was dropped more recently
 * @param refusalHorizon if it lacks a refusal of this command, that has no higher stamp
 */
record ReceiptReport(
        @Nullable CellState state, @Nullable Result result, long horizon, long completeForNs, long refusalHorizon)
        implements Writable {
    /** Releases before 0.6.0 have only this one, and get an {@link #undated} report. */
    static final Method<Question, ReceiptReport> METHOD =
            new Method<>(110, "receipt", Question::read, ReceiptReport::read).openTo(Role.SERVER);

    static final Method<Question, ReceiptReport> DATED =
            new Method<>(117, "receipt.dated", Question::read, ReceiptReport::read).openTo(Role.SERVER);

    static final ReceiptReport NO_SUCH_CELL = new ReceiptReport(null, null, 0, 0, 0);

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

    /** Those releases go by a key's age even for a put, which can then be applied twice. With 0 they never do. */
    ReceiptReport undated() {
        return new ReceiptReport(state, result, horizon, 0, horizon);
    }

    private static ReceiptReport read(WireReader in) {
        CellState state = in.optional(CellState::read);
        Result result = in.optional(
                each -> new Result(each.oneOf(VERDICTS), VolumeRecord.read(each), each.list(WireReader::bytes)));
        long horizon = in.varint();
        return new ReceiptReport(state, result, horizon, in.varint(), in.hasMore() ? in.varint() : horizon);
    }

    @Override
    public void write(WireWriter out) {
        out.optional(state, WireWriter::value);
        out.optional(
                result,
                (each, found) -> each.varint(VERDICTS.indexOf(found.verdict()))
                        .value(found.record())
                        .list(found.values(), WireWriter::bytes));
        out.varint(horizon).varint(completeForNs);
        if (refusalHorizon != horizon) {
            out.varint(refusalHorizon);
        }
    }
}
