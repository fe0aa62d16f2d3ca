package dev.tidepool.cell;

import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;

/**
 * Reads keys, and then writes if every condition holds: all or nothing. The reads are answered either way, from the
 * state before the writes. Of two writes to one key the later wins.
 */
public record Transaction(List<Condition> conditions, List<Bytes> reads, List<Write> writes) implements Action {
    static final int CODE = 4;

    /** Reads only the record. */
    public static final Transaction READ = new Transaction(List.of(), List.of(), List.of());

    /** A write that is always refused. All that it leaves is its receipt. */
    public static final Transaction REFUSAL = new Transaction(
            List.of(new Condition.EpochIs(ANY_EPOCH)), List.of(), List.of(new Write(Bytes.EMPTY, Bytes.EMPTY)));

    /** For conditions, reads and writes, each. */
    public static final int MAX_PARTS = 64;

    /** Covers the code, lengths and numbers of an action or of one of its parts. */
    static final int FRAMING_BYTES = 16;

    static final int MAX_BYTES_PER_CHAR = 3;

    /** Sets a key, or deletes it if the value is empty. */
    public record Write(Bytes key, Bytes value) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.bytes(key).bytes(value);
        }
    }

    public Transaction {
        if (Math.max(conditions.size(), Math.max(reads.size(), writes.size())) > MAX_PARTS) {
            throw new IllegalArgumentException(
                    "a transaction has at most " + MAX_PARTS + " each of conditions, reads and writes");
        }
        if (reads.size() > 1 && new HashSet<>(reads).size() < reads.size()) {
            throw new IllegalArgumentException("a transaction reads each key only once");
        }
        conditions = List.copyOf(conditions);
        reads = List.copyOf(reads);
        writes = List.copyOf(writes);
    }

    public static Transaction check(String server, long epoch) {
        return new Transaction(fencedBy(server, epoch), List.of(), List.of());
    }

    public static Transaction get(Bytes key) {
        return new Transaction(List.of(), List.of(key), List.of());
    }

    public static Transaction put(String server, long epoch, Bytes key, Bytes value) {
        return new Transaction(fencedBy(server, epoch), List.of(), List.of(new Write(key, value)));
    }

    public static Transaction cas(Bytes key, Bytes expected, Bytes value) {
        return new Transaction(List.of(new Condition.Holds(key, expected)), List.of(), List.of(new Write(key, value)));
    }

    private static List<Condition> fencedBy(String server, long epoch) {
        return List.of(new Condition.EpochIs(epoch), new Condition.PrimaryIs(server));
    }

    static Transaction readBody(WireReader in) {
        return new Transaction(
                in.list(Condition::read),
                in.list(WireReader::bytes),
                in.list(each -> new Write(each.bytes(), each.bytes())));
    }

    @Override
    public void write(WireWriter out) {
        out.int8(CODE).list(conditions).list(reads, WireWriter::bytes).list(writes);
    }

    @Override
    public Effect effectOn(CellState state) {
        for (Condition condition : conditions) {
            if (!condition.holdsIn(state)) {
                return effect(Verdict.REFUSED, state, state);
            }
        }
        if (writes.isEmpty()) {
            return effect(Verdict.OK, state, state);
        }
        var changes = new TreeMap<Bytes, Bytes>();
        writes.forEach(write -> changes.put(write.key(), write.value()));
        Keys keys = state.keys().with(changes);
        return keys.sizeBytes() > state.maxKeyBytes()
                ? effect(Verdict.TOO_LARGE, state, state)
                : effect(Verdict.OK, state, state.with(keys));
    }

    private Effect effect(Verdict verdict, CellState before, CellState after) {
        var values = new ArrayList<Bytes>(reads.size());
        for (Bytes key : reads) {
            values.add(before.keys().get(key));
        }
        return new Effect(after, new Result(verdict, after.record(), values));
    }

    @Override
    public int sizeBytes() {
        long bytes = FRAMING_BYTES * (1L + conditions.size() + reads.size() + writes.size());
        for (Condition condition : conditions) {
            if (condition instanceof Condition.Holds holds) {
                bytes += (long) holds.key().size() + holds.value().size();
            } else if (condition instanceof Condition.PrimaryIs primary) {
                bytes += (long) MAX_BYTES_PER_CHAR * primary.server().length();
            }
        }
        for (Bytes key : reads) {
            bytes += key.size();
        }
        for (Write write : writes) {
            bytes += (long) write.key().size() + write.value().size();
        }
        return (int) Math.min(bytes, Integer.MAX_VALUE);
    }

    @Override
    public boolean readOnly() {
        return writes.isEmpty();
    }

    @Override
    public long lastEpoch() {
        for (Condition condition : conditions) {
            if (condition instanceof Condition.EpochIs fence) {
                return fence.epoch();
            }
        }
        return ANY_EPOCH;
    }
}
