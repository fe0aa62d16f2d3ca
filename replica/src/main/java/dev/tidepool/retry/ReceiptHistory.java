package dev.tidepool.retry;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Receipts.Receipt;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All receipts that one cell dropped, with no gap, from a horizon up to some state of it. Old ones may lack their reads. */
final class ReceiptHistory implements Writable {
    /** Reads of up to this size last as long as their receipt. */
    private static final int SMALL_READ_BYTES = 128;

    /** Several seconds of the busiest volume: 8,000 receipts of one epoch. */
    private static final int MAX_RECEIPT_BYTES = 512 << 10;

    /** Larger reads have room of their own, so that they push out no receipt. */
    private static final int MAX_LARGE_READ_BYTES = 512 << 10;

    /** Beyond the receipts, this many refusals are kept by their ids alone. */
    private static final int MAX_REFUSAL_IDS = 4_096;

    private static final int REFUSAL_ID_BYTES = 40;
    private static final int RECEIPT_BYTES = 64;
    private static final int ARRAY_BYTES = 24;
    private static final int OWN_BYTES = 320;

    /** An empty list. */
    private static final byte[] NO_READS = {0};

    private static final List<Verdict> VERDICTS = List.of(Verdict.values());

    private final ArrayDeque<Entry> entries = new ArrayDeque<>(2);
    private final ArrayDeque<Entry> withLargeReads = new ArrayDeque<>(0);
    private final ArrayDeque<Refusal> olderRefusals = new ArrayDeque<>(0);
    private long horizon;
    private long refusalHorizon;
    private long reach;
    private int receiptBytes;
    private int smallReadBytes;
    private int largeReadBytes;

    private record Refusal(long id, long stamp) {}

    private static final class Entry {
        final long id;
        final long stamp;
        final Verdict verdict;
        final VolumeRecord record;

        /** Encoded, or null once they are forgotten. */
        byte @Nullable [] reads;

        /** What leaves with it. Entries share equal records and large reads, and the newest of them counts those. */
        int recordBytes;

        int readBytes;

        Entry(long id, long stamp, Verdict verdict, VolumeRecord record) {
            this.id = id;
            this.stamp = stamp;
            this.verdict = verdict;
            this.record = record;
        }
    }

    ReceiptHistory(CellState first) {
        this(
                first.receipts().horizon(),
                Math.min(first.receipts().reach(), first.record().epoch() + 1));
    }

    private ReceiptHistory(long horizon, long reach) {
        this.horizon = horizon;
        this.refusalHorizon = horizon;
        this.reach = reach;
    }

    int heapBytes() {
        return OWN_BYTES + receiptBytes + smallReadBytes + largeReadBytes + REFUSAL_ID_BYTES * olderRefusals.size();
    }

    void add(Receipt receipt) {
        Result result = receipt.result();
        byte[] reads = result.values().isEmpty()
                ? NO_READS
                : new WireWriter().list(result.values(), WireWriter::bytes).toArray();
        add(receipt.id(), receipt.stamp(), result.verdict(), result.record(), reads);
    }

    private void add(long id, long stamp, Verdict verdict, VolumeRecord record, byte @Nullable [] reads) {
        Entry last = entries.peekLast();
        Entry entry;
        if (last != null && last.record.equals(record)) {
            entry = new Entry(id, stamp, verdict, last.record);
            entry.recordBytes = last.recordBytes;
            last.recordBytes = 0;
        } else {
            entry = new Entry(id, stamp, verdict, record);
            entry.recordBytes = new Result(verdict, record, List.of()).heapBytes();
            receiptBytes += entry.recordBytes;
        }
        entries.add(entry);
        receiptBytes += RECEIPT_BYTES;
        if (reads != null) {
            keepReads(entry, reads);
        }
        while (receiptBytes > MAX_RECEIPT_BYTES) {
            forgetOldest();
        }
        while (largeReadBytes > MAX_LARGE_READ_BYTES) {
            forgetOldestLargeReads();
        }
    }

    private void keepReads(Entry entry, byte[] reads) {
        if (Arrays.equals(reads, NO_READS)) {
            entry.reads = NO_READS;
            return;
        }
        entry.reads = reads;
        entry.readBytes = ARRAY_BYTES + reads.length;
        if (reads.length <= SMALL_READ_BYTES) {
            smallReadBytes += entry.readBytes;
            return;
        }
        Entry last = withLargeReads.peekLast();
        if (last != null && Arrays.equals(last.reads, reads)) {
            entry.reads = last.reads;
            last.readBytes = 0;
        } else {
            largeReadBytes += entry.readBytes;
        }
        withLargeReads.add(entry);
    }

    private void forgetOldestLargeReads() {
        Entry oldest = withLargeReads.remove();
        largeReadBytes -= oldest.readBytes;
        oldest.readBytes = 0;
        oldest.reads = null;
    }

    private void forgetOldest() {
        Entry oldest = entries.remove();
        if (oldest.equals(withLargeReads.peek())) {
            forgetOldestLargeReads();
        }
        receiptBytes -= RECEIPT_BYTES + oldest.recordBytes;
        smallReadBytes -= oldest.readBytes;
        horizon = Math.max(horizon, oldest.stamp);
        reach = oldest.record.epoch() + 1;
        if (oldest.verdict != Verdict.OK) {
            olderRefusals.add(new Refusal(oldest.id, oldest.stamp));
        }
        if (olderRefusals.size() > MAX_REFUSAL_IDS) {
            refusalHorizon = Math.max(refusalHorizon, olderRefusals.remove().stamp());
        }
    }

    /** Leaves the newest receipts. */
    void trimTo(int count) {
        while (entries.size() > count) {
            forgetOldest();
        }
    }

    /** What is known of a command that the state, which this leads up to, has no receipt of. */
    ReceiptReport report(CellState state, long id) {
        for (Entry each : entries) {
            if (each.id == id) {
                // With no reads there is no answer to give, and yet the command must not be ruled out.
                return each.reads == null
                        ? ReceiptReport.TELLS_NOTHING
                        : report(
                                state,
                                new Result(
                                        each.verdict, each.record, new WireReader(each.reads).list(WireReader::bytes)));
            }
        }
        boolean refused = olderRefusals.stream().anyMatch(each -> each.id() == id);
        return new ReceiptReport(state, null, horizon, refused ? horizon : refusalHorizon, reach);
    }

    ReceiptReport report(CellState state, Result found) {
        return new ReceiptReport(state, found, horizon, refusalHorizon, reach);
    }

    /** Leaves out large reads, and the ids of older refusals. */
    @Override
    public void write(WireWriter out) {
        out.varint(horizon).varint(reach).varint(entries.size());
        VolumeRecord last = null;
        for (Entry each : entries) {
            out.int64(each.id).varint(each.stamp).varint(VERDICTS.indexOf(each.verdict));
            out.optional(each.record.equals(last) ? null : each.record);
            out.optional(
                    each.reads == null || each.reads.length > SMALL_READ_BYTES ? null : each.reads,
                    (to, reads) -> to.varint(reads.length).raw(reads, 0, reads.length));
            last = each.record;
        }
    }

    static ReceiptHistory read(WireReader in) {
        var history = new ReceiptHistory(in.varint(), in.varint());
        VolumeRecord record = null;
        for (int left = in.count(); left > 0; left--) {
            long id = in.int64();
            long stamp = in.varint();
            Verdict verdict = in.oneOf(VERDICTS);
            record = in.bool() || record == null ? VolumeRecord.read(in) : record;
            history.add(id, stamp, verdict, record, in.optional(WireReader::byteArray));
        }
        return history;
    }
}
