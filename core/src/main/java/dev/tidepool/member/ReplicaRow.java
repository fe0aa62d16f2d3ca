package dev.tidepool.member;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A stored {@link Replica} that has a state, read in place. A promise, a vote or a pass over the table needs only these fields, which come
 * before the keys and receipts, so its cost does not grow with the state. Writing it copies the state's encoding.
 */
public final class ReplicaRow implements Writable {
    /** A state up to this size shares one datagram with the rest of a reply. */
    private static final int SMALL_BYTES = 768;

    private final byte[] row;
    private final int stateAt;
    private final long slot;
    private final long anchoredIn;
    private final int generationAt;
    private final int seatsAt;
    private final @Nullable Seat seat;
    private final int nameAt;
    private final boolean system;
    private final long epoch;
    private final int primaryAt;

    private ReplicaRow(byte[] row, WireReader in, int node) {
        this.row = row;
        stateAt = in.skip(Long.BYTES);
        slot = in.varint();
        generationAt = in.position();
        in.varint();
        anchoredIn = CellState.readAnchoring(in);
        seatsAt = in.position();
        Seat named = readSeatOf(node, in);
        seat = named != null && isGranted(row, named) ? named : null;
        nameAt = in.position();
        int nameBytes = in.upTo(row.length);
        int firstAt = in.skip(nameBytes);
        system = nameBytes > 0 && row[firstAt] == CellState.SYSTEM_PREFIX.charAt(0);
        epoch = in.varint();
        primaryAt = in.position();
    }

    /** Null if there is no row, or it has no state. */
    public static @Nullable ReplicaRow of(byte @Nullable [] row, int node) {
        if (row == null) {
            return null;
        }
        var in = new WireReader(row);
        for (long grants = in.varint(); grants > 0; grants--) {
            in.skip(Integer.BYTES);
            in.varint();
            in.varint();
        }
        return in.bool() ? new ReplicaRow(row, in, node) : null;
    }

    /** Null too if the fields before its keys cannot be read. */
    public static @Nullable ReplicaRow ifReadable(byte @Nullable [] row, int node) {
        try {
            ReplicaRow read = of(row, node);
            return read != null && read.deletedAt() < read.row.length ? read : null;
        } catch (RuntimeException unreadable) {
            return null;
        }
    }

    /** Reads past all seats. */
    private static @Nullable Seat readSeatOf(int node, WireReader in) {
        Seat named = null;
        for (long left = in.varint(); left > 0; left--) {
            if (in.int32() == node) {
                named = new Seat(node, in.int32(), (int) in.varint());
            } else {
                in.skip(Integer.BYTES);
                in.varint();
            }
        }
        return named;
    }

    private static boolean isGranted(byte[] row, Seat seat) {
        var in = new WireReader(row);
        for (long grants = in.varint(); grants > 0; grants--) {
            int incarnation = in.int32();
            long serial = in.varint();
            in.varint(); // The generation that it was offered for.
            if (incarnation == seat.incarnation() && serial == seat.serial()) {
                return true;
            }
        }
        return false;
    }

    /** Rows are replaced and never changed, so the same array is the same row. */
    boolean isReadFrom(byte @Nullable [] stored) {
        return stored == row;
    }

    List<Replica.Grant> grants() {
        return Replica.readGrants(new WireReader(row));
    }

    public long cell() {
        return readerAt(stateAt).int64();
    }

    public long slot() {
        return slot;
    }

    public long generation() {
        return readerAt(generationAt).varint();
    }

    public boolean isAnchored() {
        return anchoredIn != CellState.NOT_ANCHORED;
    }

    /** As {@link Membership#anchor}. */
    public Seat anchor() {
        WireReader in = readerAt(seatsAt);
        for (long left = in.varint(); left > 1; left--) {
            in.skip(2 * Integer.BYTES);
            in.varint();
        }
        return Seat.read(in);
    }

    /** As {@link Replica#seat}. */
    public @Nullable Seat seat() {
        return seat;
    }

    /** The seat that the state names for any node. */
    public @Nullable Seat seatOf(int member) {
        return readSeatOf(member, readerAt(seatsAt));
    }

    public int firstNode() {
        WireReader in = readerAt(seatsAt);
        in.varint();
        return in.int32();
    }

    /** Whether the node of some seat that comes before this node's own passes the test. */
    public boolean hasSeatBeforeOwn(IntPredicate test) {
        WireReader in = readerAt(seatsAt);
        for (long left = in.varint(); left > 0; left--) {
            Seat each = Seat.read(in);
            if (each.equals(seat) || test.test(each.node())) {
                return !each.equals(seat);
            }
        }
        return false;
    }

    public List<Seat> seats() {
        WireReader in = readerAt(seatsAt);
        var seats = new Seat[in.count()];
        for (int i = 0; i < seats.length; i++) {
            seats[i] = Seat.read(in);
        }
        return Arrays.asList(seats);
    }

    public List<Integer> nodes() {
        WireReader in = readerAt(seatsAt);
        var nodes = new Integer[in.count()];
        for (int i = 0; i < nodes.length; i++) {
            nodes[i] = Seat.read(in).node();
        }
        return Arrays.asList(nodes);
    }

    /** Gives each seat's node in the high half and its incarnation in the low one. False if the seats are not as many. */
    public boolean copyHolders(long[] holders) {
        WireReader in = readerAt(seatsAt);
        if (in.varint() != holders.length) {
            return false;
        }
        for (int i = 0; i < holders.length; i++) {
            holders[i] = in.int64();
            in.varint();
        }
        return true;
    }

    public boolean deleted() {
        return readerAt(deletedAt()).bool();
    }

    /** Whether the node has a seat, and the cell is not deleted. */
    public boolean isSeated() {
        return seat != null && row[deletedAt()] == 0;
    }

    /** Whether both have the same generation and seats, and the node holds its seat in both or in neither. */
    public boolean hasSeatsOf(ReplicaRow other) {
        return Arrays.equals(row, generationAt, nameAt, other.row, other.generationAt, other.nameAt)
                && (seat == null) == (other.seat == null)
                && row[deletedAt()] == other.row[other.deletedAt()];
    }

    public boolean hasCopiesOf(ReplicaRow other) {
        return Arrays.equals(row, primaryAt, copiesEnd(), other.row, other.primaryAt, other.copiesEnd());
    }

    /** As {@link Keys#get}. */
    Bytes value(Bytes key) {
        return Keys.getInPlace(row, deletedAt() + 1, key);
    }

    private int deletedAt() {
        WireReader in = readerAt(copiesEnd());
        in.varint(); // The takeovers.
        return in.position();
    }

    private int copiesEnd() {
        WireReader in = readerAt(primaryAt);
        in.skipBytes();
        if (in.bool()) {
            in.skipBytes(); // The secondary.
        }
        return in.position();
    }

    /** Compares in place. */
    public boolean hasCopyOn(byte[] server) {
        return isText(primaryAt, server) || (hasSecondary() && isText(endOfText(primaryAt) + 1, server));
    }

    private boolean isText(int at, byte[] text) {
        WireReader in = readerAt(at);
        int length = in.upTo(row.length);
        return Arrays.equals(row, in.position(), in.position() + length, text, 0, text.length);
    }

    /** Copies the name and the record, as {@link WireWriter#text} and {@link VolumeRecord#write} would write them. */
    void writeNameAndRecord(WireWriter out) {
        out.raw(row, nameAt, copiesEnd() - nameAt);
    }

    public Bytes encodedName() {
        return readerAt(nameAt).bytes();
    }

    /** Whether the node holds any seat in the cell, named by the state or only offered. */
    public boolean hasGrants() {
        return row[0] != 0;
    }

    public boolean hasSecondary() {
        return row[endOfText(primaryAt)] != 0;
    }

    int primaryHash() {
        return hashOfText(primaryAt);
    }

    int secondaryHash() {
        return hashOfText(endOfText(primaryAt) + 1);
    }

    private int endOfText(int at) {
        WireReader in = readerAt(at);
        in.skipBytes();
        return in.position();
    }

    private int hashOfText(int at) {
        WireReader in = readerAt(at);
        int length = in.upTo(row.length);
        return hashOf(row, in.position(), in.position() + length);
    }

    static int hashOf(byte[] bytes, int from, int to) {
        int hash = 0;
        for (int at = from; at < to; at++) {
            hash = (hash + bytes[at]) * 0x9E3779B1;
        }
        return hash ^ (hash >>> Short.SIZE);
    }

    String name() {
        return readerAt(nameAt).text();
    }

    /** As {@link CellState#isSystem}. */
    public boolean isSystem() {
        return system;
    }

    public long epoch() {
        return epoch;
    }

    public String primary() {
        return readerAt(primaryAt).text();
    }

    public @Nullable String secondary() {
        WireReader in = readerAt(primaryAt);
        in.skipBytes();
        return in.bool() ? in.text() : null;
    }

    public CellState state() {
        return CellState.read(readerAt(stateAt));
    }

    /**
     * For a row whose later fields throw: its seat and its head, with no contents. Its slot is below every real one, so any
     * readable state of the cell is taken before it.
     */
    public Replica headOnly() {
        var head = new CellState(
                cell(),
                -1,
                new Membership(generation(), seats()),
                name(),
                new VolumeRecord(epoch, primary(), secondary()),
                0,
                deleted(),
                Keys.NONE,
                Receipts.NONE,
                anchoredIn,
                Bytes.EMPTY);
        return new Replica(
                seat == null ? List.of() : List.of(new Replica.Grant(seat.incarnation(), seat.serial(), generation())),
                head);
    }

    /** The state's outline if the state is large, and else the state, which its asker can carry to other members. */
    Writable inBrief() {
        CellState large = row.length - stateAt > SMALL_BYTES ? state() : null;
        return large == null || large.deleted() ? this : large::writeOutline;
    }

    private WireReader readerAt(int position) {
        var in = new WireReader(row);
        in.skip(position);
        return in;
    }

    @Override
    public void write(WireWriter out) {
        out.raw(row, stateAt, row.length - stateAt);
    }
}
