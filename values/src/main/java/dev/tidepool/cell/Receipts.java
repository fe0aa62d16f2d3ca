package dev.tidepool.cell;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The results of a cell's latest commands, which make a command take effect at most once. A command that was applied
 * either has a receipt, or a stamp no higher than the horizon.
 */
public final class Receipts {
    public static final Receipts NONE = new Receipts(0, List.of());

    /** The {@link #reach} of receipts that vouch for no epoch. */
    public static final long NO_REACH = Long.MAX_VALUE;

    /** At about 12 bytes each, a busy volume's state still fits one datagram. Older commands end as unknown. */
    public static final int MAX_COUNT = 64;

    /** Bounds the values read by the transactions of earlier slots. */
    static final int MAX_VALUE_BYTES = 8 * 1024;

    private final long horizon;

    // Every write decodes and encodes all receipts, so they have no object each. A run of like results shares one.
    private final long[] ids;
    private final long[] stamps;
    private final Result[] results;

    /** What one command was answered. */
    public record Receipt(long id, long stamp, Result result) {}

    public Receipts(long horizon, List<Receipt> recent) {
        this(horizon, recent.size());
        fill(0, recent);
    }

    private Receipts(long horizon, int count) {
        this.horizon = horizon;
        ids = new long[count];
        stamps = new long[count];
        results = new Result[count];
    }

    private void fill(int from, List<Receipt> receipts) {
        for (int i = from; i < ids.length; i++) {
            Receipt receipt = receipts.get(i - from);
            ids[i] = receipt.id();
            stamps[i] = receipt.stamp();
            results[i] = receipt.result();
        }
    }

    /** The highest stamp of any receipt that was dropped. */
    public long horizon() {
        return horizon;
    }

    public int count() {
        return ids.length;
    }

    /** The oldest first. */
    public List<Receipt> recent() {
        return oldest(ids.length);
    }

    private List<Receipt> oldest(int count) {
        var receipts = new ArrayList<Receipt>(count);
        for (int i = 0; i < count; i++) {
            receipts.add(new Receipt(ids[i], stamps[i], results[i]));
        }
        return receipts;
    }

    public @Nullable Result find(long id) {
        for (int i = 0; i < ids.length; i++) {
            if (ids[i] == id) {
                return results[i];
            }
        }
        return null;
    }

    /** Whether a command with this stamp may have been applied and forgotten. */
    public boolean mayHaveDropped(long stamp) {
        return stamp <= horizon;
    }

    /** The first epoch from which no receipt is missing. Receipts are dropped in order, and their epochs only rise. */
    public long reach() {
        if (horizon == 0) {
            return 0;
        }
        return results.length == 0 ? NO_REACH : results[0].record().epoch() + 1;
    }

    /** A stamp for a new command, which lasts as long as the receipts of the commands that come after this state. */
    public long nextStamp() {
        long newest = horizon;
        for (long stamp : stamps) {
            newest = Math.max(newest, stamp);
        }
        return newest + 1;
    }

    /** The earlier receipts that these have dropped, or null if others may have come and gone in between. */
    @Nullable
    List<Receipt> droppedSince(Receipts earlier) {
        if (earlier.ids.length == 0 || ids.length == 0) {
            return earlier.ids.length == 0 && horizon == earlier.horizon ? List.of() : null;
        }
        for (int i = 0; i < earlier.ids.length; i++) {
            if (earlier.ids[i] == ids[0] && earlier.stamps[i] == stamps[0]) {
                return earlier.oldest(i);
            }
        }
        return null;
    }

    /** Whether such a command was applied since the earlier receipts, or may have been if {@code skipped} slots hide it. */
    boolean mayHaveGained(LongPredicate id, Receipts earlier, boolean skipped) {
        int last = earlier.ids.length - 1;
        for (int i = ids.length - 1; i >= 0; i--) {
            if (last >= 0 && ids[i] == earlier.ids[last] && stamps[i] == earlier.stamps[last]) {
                return false;
            }
            if (id.test(ids[i])) {
                return true;
            }
        }
        return skipped && (last >= 0 || horizon != earlier.horizon);
    }

    /** Adds one slot's receipts, all of which are kept until the next slot. */
    Receipts with(List<Receipt> added) {
        if (added.isEmpty()) {
            return this;
        }
        int valueBytes = 0;
        for (Result result : results) {
            valueBytes += result.valueBytes();
        }
        long raised = horizon;
        int first = 0;
        while (first < ids.length && (ids.length - first + added.size() > MAX_COUNT || valueBytes > MAX_VALUE_BYTES)) {
            raised = Math.max(raised, stamps[first]);
            valueBytes -= results[first++].valueBytes();
        }
        int kept = ids.length - first;
        var next = new Receipts(raised, kept + added.size());
        System.arraycopy(ids, first, next.ids, 0, kept);
        System.arraycopy(stamps, first, next.stamps, 0, kept);
        System.arraycopy(results, first, next.results, 0, kept);
        next.fill(kept, added);
        return next;
    }

    /** A receipt's record is left out if it is the current one, as nearly all are. */
    @SuppressWarnings("ReferenceEquality") // An equal result that is another object is only encoded again.
    void write(WireWriter out, VolumeRecord current) {
        out.varint(horizon).varint(ids.length);
        int resultFrom = 0;
        int resultTo = 0;
        for (int i = 0; i < ids.length; i++) {
            out.int64(ids[i]).varint(zigzag(stamps[i] - horizon));
            Result result = results[i];
            if (i > 0 && result == results[i - 1]) {
                out.repeat(resultFrom, resultTo);
            } else {
                resultFrom = out.size();
                out.varint(Verdict.ALL.indexOf(result.verdict()))
                        .optional(result.record().equals(current) ? null : result.record())
                        .list(result.values(), WireWriter::bytes);
                resultTo = out.size();
            }
        }
    }

    static Receipts read(WireReader in, VolumeRecord current) {
        long horizon = in.varint();
        int count = in.count();
        if (horizon == 0 && count == 0) {
            return NONE;
        }
        var read = new Receipts(horizon, count);
        int resultFrom = 0;
        int resultTo = 0;
        for (int i = 0; i < count; i++) {
            read.ids[i] = in.int64();
            read.stamps[i] = horizon + unzigzag(in.varint());
            if (i > 0 && in.skipIfSame(in, resultFrom, resultTo)) {
                read.results[i] = read.results[i - 1];
            } else {
                resultFrom = in.position();
                Verdict verdict = in.oneOf(Verdict.ALL);
                VolumeRecord record = in.bool() ? VolumeRecord.read(in) : current;
                read.results[i] = new Result(verdict, record, in.list(WireReader::bytes));
                resultTo = in.position();
            }
        }
        return read;
    }

    private static long zigzag(long signed) {
        return (signed << 1) ^ (signed >> 63);
    }

    private static long unzigzag(long folded) {
        return (folded >>> 1) ^ -(folded & 1);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Receipts that
                && horizon == that.horizon
                && Arrays.equals(ids, that.ids)
                && Arrays.equals(stamps, that.stamps)
                && Arrays.equals(results, that.results);
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(horizon) + Arrays.hashCode(ids);
    }

    @Override
    public String toString() {
        return "Receipts[horizon=" + horizon + ", recent=" + recent() + "]";
    }
}
