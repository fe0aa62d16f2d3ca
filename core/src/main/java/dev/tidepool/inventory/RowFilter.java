package dev.tidepool.inventory;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects a node's answer to one search. It compares in place, as nearly all of a node's rows do not match. */
final class RowFilter {
    private final Candidates.Search search;
    private final byte[] prefix;
    private final byte[] server;
    private final byte[] after;
    private final int[] silent;
    private final TreeSet<Bytes> names = new TreeSet<>();
    private byte @Nullable [] last;
    private boolean stranded;

    RowFilter(Candidates.Search search) {
        this.search = search;
        prefix = search.prefix().toArray();
        server = search.server().toArray();
        after = search.after().toArray();
        silent = search.silent().stream().mapToInt(node -> node).sorted().toArray();
    }

    /** Follows the layout of {@link Replica}. */
    void visit(byte[] row) {
        var in = new WireReader(row);
        long grants = in.varint();
        for (long i = 0; i < grants; i++) {
            in.int32();
            in.varint();
            in.varint();
        }
        if (grants == 0 || !in.bool()) {
            return;
        }
        in.skip(Long.BYTES);
        in.varint(); // The slot.
        in.varint(); // The generation.
        int silentSeats = 0;
        for (long seats = in.varint(); seats > 0; seats--) {
            silentSeats += Arrays.binarySearch(silent, Seat.read(in).node()) >= 0 ? 1 : 0;
        }
        int nameAt = skipText(in);
        int nameEnd = in.position();
        if (row[nameAt] == CellState.SYSTEM_PREFIX.charAt(0)) {
            return;
        }
        stranded |= silentSeats >= Seat.MAJORITY;
        in.varint(); // The epoch.
        boolean hasCopy = isServer(row, in);
        boolean hasSecondary = in.bool();
        hasCopy |= hasSecondary && isServer(row, in);
        if (hasCopy && !(search.oneCopy() && hasSecondary)) {
            add(row, nameAt, nameEnd);
        }
    }

    Candidates candidates() {
        return new Candidates(List.copyOf(names), last != null, stranded);
    }

    private void add(byte[] row, int from, int to) {
        if (!Arrays.equals(row, from, Math.min(to, from + prefix.length), prefix, 0, prefix.length)
                || Arrays.compareUnsigned(row, from, to, after, 0, after.length) <= 0
                || (last != null && Arrays.compareUnsigned(row, from, to, last, 0, last.length) >= 0)) {
            return;
        }
        names.add(Bytes.wrap(Arrays.copyOfRange(row, from, to)));
        if (names.size() > search.most()) {
            last = Objects.requireNonNull(names.pollLast()).toArray();
        }
    }

    private boolean isServer(byte[] row, WireReader in) {
        int from = skipText(in);
        return server.length == 0 || Arrays.equals(row, from, in.position(), server, 0, server.length);
    }

    private static int skipText(WireReader in) {
        return in.skip((int) in.varint());
    }
}
