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
 */
record ReceiptReport(@Nullable CellState state, @Nullable Result result, long horizon) implements Writable {
    static final Method<Question, ReceiptReport> METHOD = new Method<>(
                    110, "receipt", in -> new Question(in.int64(), in.int64()), ReceiptReport::read)
            .openTo(Role.SERVER);

    static final ReceiptReport NO_SUCH_CELL = new ReceiptReport(null, null, 0);

    private static final List<Verdict> VERDICTS = List.of(Verdict.values());

    /** Names a command of a cell. */
    record Question(long cell, long id) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int64(cell).int64(id);
        }
    }

    private static ReceiptReport read(WireReader in) {
        var report = new ReceiptReport(
                in.optional(CellState::read),
                in.optional(each ->
                        new Result(each.oneOf(VERDICTS), VolumeRecord.read(each), each.list(WireReader::bytes))),
                in.varint());
        in.varint();
        return report;
    }

    @Override
    public void write(WireWriter out) {
        out.optional(state, WireWriter::value);
        out.optional(
                result,
                (each, found) -> each.varint(VERDICTS.indexOf(found.verdict()))
                        .value(found.record())
                        .list(found.values(), WireWriter::bytes));
        // Releases before 0.6.0 read here how far back the memory goes, and with 0 they never judge a key by its age.
        out.varint(horizon).varint(0);
    }
}
