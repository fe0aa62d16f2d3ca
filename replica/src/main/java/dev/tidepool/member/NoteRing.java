package dev.tidepool.member;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Numbered entries of bytes, of which the oldest make room for new ones. Once it is full, it allocates nothing. */
final class NoteRing {

    private static final int CHUNK_BYTES = 16 * 1024;

    /** A chunk with less room than this is full. No note with five names and a host is longer. */
    private static final int MOST_ENTRY_BYTES = 1_024;

    private final List<Chunk> chunks = new ArrayList<>();
    private long end;

    private static final class Chunk {
        final ByteBuffer bytes = ByteBuffer.allocate(CHUNK_BYTES);
        long first;
    }

    /** Reads one entry whole, and returns whether to go on. */
    interface Visitor {
        boolean visit(WireReader entry);
    }

    /** The number of the oldest entry. */
    long first() {
        return chunks.isEmpty() ? 0 : chunks.get(0).first;
    }

    /** The number that the next entry will get. */
    long end() {
        return end;
    }

    void add(WireWriter entry, LongSupplier mostBytes) {
        Chunk last = chunks.isEmpty() ? null : chunks.get(chunks.size() - 1);
        if (last == null || last.bytes.remaining() < MOST_ENTRY_BYTES) {
            boolean full = last != null && (long) chunks.size() * CHUNK_BYTES >= mostBytes.getAsLong();
            last = full ? chunks.remove(0) : new Chunk();
            last.bytes.clear();
            last.first = end;
            chunks.add(last);
        }
        entry.copyTo(last.bytes.putShort((short) entry.size()));
        end++;
    }

    /** Visits the entries from this number on, or from the oldest. Returns the number of the one at which it stopped. */
    long visit(long from, Visitor visitor) {
        int at = chunks.size() - 1;
        while (at > 0 && chunks.get(at).first > from) {
            at--;
        }
        for (; at >= 0 && at < chunks.size() && from < end; at++) {
            Chunk chunk = chunks.get(at);
            var in = new WireReader(chunk.bytes.array());
            for (long number = chunk.first; in.position() < chunk.bytes.position(); number++) {
                int size = chunk.bytes.getShort(in.skip(Short.BYTES));
                int start = in.position();
                if (number >= from && !visitor.visit(in)) {
                    return number;
                }
                in.rewindTo(start + size);
            }
        }
        return end;
    }
}
