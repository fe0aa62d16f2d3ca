package dev.tidepool.cell;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The results of a cell's latest commands, which make a command take effect at most once. A command that was applied
 * either has a receipt, or a stamp no higher than the horizon.
 *
 * @param horizon the highest stamp of any receipt that was dropped
 */
public record Receipts(long horizon, List<Receipt> recent) {
    public static final Receipts NONE = new Receipts(0, List.of());

    /** At about 12 bytes each, a busy volume's state still fits one datagram. Older commands end as unknown. */
    static final int MAX_COUNT = 64;

    /** Bounds the values read by the transactions of earlier slots. */
    static final int MAX_VALUE_BYTES = 8 * 1024;

    /** What one command was answered. */
    public record Receipt(long id, long stamp, Result result) {}

    public @Nullable Result find(long id) {
        for (Receipt receipt : recent) {
            if (receipt.id() == id) {
                return receipt.result();
            }
        }
        return null;
    }

    /** Whether a command with this stamp may have been applied and forgotten. */
    public boolean mayHaveDropped(long stamp) {
        return stamp <= horizon;
    }

    /** A stamp for a new command, which lasts as long as the receipts of the commands that come after this state. */
    public long nextStamp() {
        long newest = horizon;
        for (Receipt receipt : recent) {
            newest = Math.max(newest, receipt.stamp());
        }
        return newest + 1;
    }

    /** The earlier receipts that these have dropped, or null if others may have come and gone in between. */
    @Nullable
    List<Receipt> droppedSince(Receipts earlier) {
        if (earlier.recent.isEmpty() || recent.isEmpty()) {
            return earlier.recent.isEmpty() && horizon == earlier.horizon ? List.of() : null;
        }
        Receipt oldest = recent.get(0);
        for (int i = 0; i < earlier.recent.size(); i++) {
            Receipt receipt = earlier.recent.get(i);
            if (receipt.id() == oldest.id() && receipt.stamp() == oldest.stamp()) {
                return earlier.recent.subList(0, i);
            }
        }
        return null;
    }

    /** Adds one slot's receipts, all of which are kept until the next slot. */
    Receipts with(List<Receipt> added) {
        if (added.isEmpty()) {
            return this;
        }
        int valueBytes = 0;
        for (Receipt receipt : recent) {
            valueBytes += receipt.result().valueBytes();
        }
        long raised = horizon;
        int first = 0;
        while (first < recent.size()
                && (recent.size() - first + added.size() > MAX_COUNT || valueBytes > MAX_VALUE_BYTES)) {
            Receipt dropped = recent.get(first++);
            raised = Math.max(raised, dropped.stamp());
            valueBytes -= dropped.result().valueBytes();
        }
        var kept = new ArrayList<>(recent.subList(first, recent.size()));
        kept.addAll(added);
        return new Receipts(raised, kept);
    }

    /** A receipt's record is left out if it is the current one, as nearly all are. */
    void write(WireWriter out, VolumeRecord current) {
        out.varint(horizon).varint(recent.size());
        for (Receipt receipt : recent) {
            Result result = receipt.result();
            out.int64(receipt.id())
                    .varint(zigzag(receipt.stamp() - horizon))
                    .varint(Verdict.ALL.indexOf(result.verdict()))
                    .optional(result.record().equals(current) ? null : result.record(), WireWriter::value)
                    .list(result.values(), WireWriter::bytes);
        }
    }

    static Receipts read(WireReader in, VolumeRecord current) {
        long horizon = in.varint();
        List<Receipt> recent = in.list(each -> {
            long id = each.int64();
            long stamp = horizon + unzigzag(each.varint());
            Verdict verdict = each.oneOf(Verdict.ALL);
            VolumeRecord record = Objects.requireNonNullElse(each.optional(VolumeRecord::read), current);
            return new Receipt(id, stamp, new Result(verdict, record, each.list(WireReader::bytes)));
        });
        return new Receipts(horizon, recent);
    }

    private static long zigzag(long signed) {
        return (signed << 1) ^ (signed >> 63);
    }

    private static long unzigzag(long folded) {
        return (folded >>> 1) ^ -(folded & 1);
    }
}
