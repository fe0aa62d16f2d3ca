package dev.tidepool.inventory;

import dev.tidepool.cell.Seat;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects a node's answer to one search. It compares in place, as nearly all of a node's rows do not match. */
final class RowFilter {
    private final Candidates.Search search;
    private final byte[] prefix;
    private final byte[] server;
    private final byte[] after;
    private final boolean oneCopy;
    private final boolean everyVote;
    private final Coverage coverage;
    private final TreeSet<Bytes> names = new TreeSet<>();
    private final Set<Long> shardCells = new TreeSet<>();
    private final Set<Long> emptyCells = new TreeSet<>();
    private byte @Nullable [] last;

    RowFilter(Findings.Inquiry inquiry, Coverage coverage) {
        search = inquiry.search();
        prefix = search.prefix().toArray();
        server = search.server().toArray();
        oneCopy = search.oneCopy();
        after = search.after().toArray();
        everyVote = inquiry.everyVote();
        this.coverage = coverage;
    }

    /** Follows the layout of {@link Replica}. A {@link WireReader} took twice as long: see journal/listing.md. */
    void visit(long cell, byte[] row) {
        int grants = number(row, 0);
        int at = afterNumber(row, 0);
        for (int i = 0; i < grants; i++) {
            at = afterNumber(row, afterNumber(row, at + Integer.BYTES));
        }
        if (row[at] == 0) {
            emptyCells.add(cell);
            return;
        }
        at = afterNumber(row, afterNumber(row, at + 1 + Long.BYTES)); // The cell, the slot and the generation.
        int seatsAt = at++;
        for (int i = 0; i < Seat.PER_CELL; i++) {
            at = afterNumber(row, at + 2 * Integer.BYTES);
        }
        int nameAt = afterNumber(row, at);
        int nameEnd = nameAt + number(row, at);
        if (row[nameAt] == 0) {
            shardCells.add(cell);
            return;
        }
        var seats = new WireReader(row);
        seats.skip(seatsAt);
        // A former member may be the only one that answers and knows who took its seat.
        coverage.visitCell(seats.list(Seat::read), row, everyVote && grants > 0);
        // Its record counts too: until a move is installed, the newcomers have only an earlier one.
        int primaryAt = afterNumber(row, nameEnd);
        at = afterNumber(row, primaryAt) + number(row, primaryAt);
        boolean hasSecondary = row[at] != 0;
        boolean hasCopy = server.length == 0 || isServer(row, primaryAt) || (hasSecondary && isServer(row, at + 1));
        if (hasCopy && !(oneCopy && hasSecondary)) {
            add(row, nameAt, nameEnd);
        }
    }

    void visitHiddenVote(String volume) {
        if (everyVote) {
            byte[] name = Bytes.utf8(volume).toArray();
            add(name, 0, name.length);
        }
    }

    /** Those in which the node has a seat, and no state yet. */
    Set<Long> emptyCells() {
        return emptyCells;
    }

    Set<Long> shardCells() {
        return shardCells;
    }

    Findings findings(List<Findings.Seats> own) {
        return coverage.findings(List.copyOf(names), last != null, own);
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

    /** Names mostly differ at their ends. */
    private boolean isServer(byte[] row, int textAt) {
        int from = afterNumber(row, textAt);
        int end = from + number(row, textAt);
        return row[end - 1] == server[server.length - 1] && Arrays.equals(row, from, end, server, 0, server.length);
    }

    /** A varint of one or two bytes, as the length of a name is. */
    private static int number(byte[] row, int at) {
        return row[at] >= 0 ? row[at] : (row[at] & 0x7F) | (row[at + 1] << 7);
    }

    private static int afterNumber(byte[] row, int from) {
        int at = from;
        while (row[at] < 0) {
            at++;
        }
        return at + 1;
    }
}
