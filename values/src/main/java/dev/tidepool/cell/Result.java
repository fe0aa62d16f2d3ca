package dev.tidepool.cell;

import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * An action's answer.
 *
 * @param record as it was right after the action
 * @param values those of a transaction's reads, in order; empty for an absent key
 */
public record Result(Verdict verdict, VolumeRecord record, List<Bytes> values) implements Writable {
    /** A result, its record, its list and the objects of two names. */
    private static final int OBJECT_BYTES = 192;

    private static final int VALUE_OBJECT_BYTES = 40;

    public static Result read(WireReader in) {
        return new Result(in.oneOf(Verdict.ALL), VolumeRecord.read(in), in.list(WireReader::bytes));
    }

    @Override
    public void write(WireWriter out) {
        out.varint(Verdict.ALL.indexOf(verdict)).value(record).list(values, WireWriter::bytes);
    }

    /** About what it takes in memory, if it shares nothing. A character of a name can take two bytes. */
    public int heapBytes() {
        String secondary = record.secondary();
        int characters = record.primary().length() + (secondary == null ? 0 : secondary.length());
        return OBJECT_BYTES + 2 * characters + valueBytes() + VALUE_OBJECT_BYTES * values.size();
    }

    public int valueBytes() {
        int bytes = 0;
        for (int i = values.size(); i-- > 0; ) {
            bytes += 1 + values.get(i).size();
        }
        return bytes;
    }
}
