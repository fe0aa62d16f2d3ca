package dev.tidepool.cell;

import dev.tidepool.env.Invariant;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a cell has decided, up to and including one slot.
 *
 * @param cell drawn at random when the volume is created, and never used again
 * @param takeovers bit i says that the epoch i + 1 below the current one was ended by an {@link Action.Takeover}
 * @param anchoredIn the generation of the first state that was {@linkplain #isAnchored anchored}, or {@link #NOT_ANCHORED}
 * @param lives what the swap that began this generation {@linkplain Action.Reseat named}. It alone can differ between two
 *     states of one slot
 */
public record CellState(
        long cell,
        long slot,
        Membership membership,
        String name,
        VolumeRecord record,
        long takeovers,
        boolean deleted,
        Keys keys,
        Receipts receipts,
        long anchoredIn,
        Bytes lives)
        implements Writable {

    public static final long NOT_ANCHORED = -1;

    /**
     * In the place of the number of seats: the generation of the anchoring follows, and then that number. 0.8.0 finds no
     * seat in such a state, so a node that went back to it casts no vote by the old rules.
     */
    private static final int ANCHORED_MARK = 0;

    /** The same, with the lives after that generation. */
    private static final int ANCHORED_WITH_LIVES_MARK = 1;

    /** Starts the names of Tidepool's own cells. No volume's name can. */
    public static final String SYSTEM_PREFIX = "\0";

    /** Keys and values together, with a byte or two for each one's length. */
    public static final int MAX_VOLUME_KEY_BYTES = 8 * 1024;

    /** A catalog shard of level 5 has {@link Folding#EXTRA_BYTES} more. */
    public static final int MAX_SYSTEM_KEY_BYTES = 192 * 1024;

    /** What the encoding holds in the place of the flag {@code deleted}. */
    private static final int DELETED = 1;

    private static final int OUTLINE = 2;

    /** One that is not anchored. */
    public CellState(
            long cell,
            long slot,
            Membership membership,
            String name,
            VolumeRecord record,
            long takeovers,
            boolean deleted,
            Keys keys,
            Receipts receipts) {
        this(cell, slot, membership, name, record, takeovers, deleted, keys, receipts, NOT_ANCHORED, Bytes.EMPTY);
    }

    /** Slot 0, which is decided by its creator alone: nobody else knows the cell yet. */
    public static CellState first(long cell, List<Seat> seats, String name, VolumeRecord record) {
        return new CellState(cell, 0, new Membership(0, seats), name, record, 0, false, Keys.NONE, Receipts.NONE);
    }

    public static CellState read(WireReader in) {
        CellState state = readOrOutline(in);
        WireReader.require(!state.isOutline(), "an outline is no state");
        return state;
    }

    /** Only a member's reply may hold an outline. */
    public static CellState readOrOutline(WireReader in) {
        long cell = in.int64();
        long slot = in.varint();
        long generation = in.varint();
        boolean namesLives = namesLivesAt(in);
        long anchoredIn = readAnchoredIn(in);
        Bytes lives = namesLives ? in.bytes() : Bytes.EMPTY;
        WireReader.require(
                anchoredIn == NOT_ANCHORED || anchoredIn <= generation, "a state is anchored in a later generation");
        Membership membership = Membership.readSeats(generation, in);
        String name = in.text();
        VolumeRecord record = VolumeRecord.read(in);
        long takeovers = in.varint();
        int form = in.upTo(OUTLINE);
        Keys keys = form == OUTLINE ? Keys.OMITTED : Keys.read(in);
        Receipts receipts = form == OUTLINE ? new Receipts(in.varint(), List.of()) : Receipts.read(in, record);
        return new CellState(
                cell, slot, membership, name, record, takeovers, form == DELETED, keys, receipts, anchoredIn, lives);
    }

    /** Reads what lies between a state's generation and its seats. */
    public static long readAnchoring(WireReader in) {
        boolean namesLives = namesLivesAt(in);
        long anchoredIn = readAnchoredIn(in);
        if (namesLives) {
            in.skipBytes();
        }
        return anchoredIn;
    }

    private static boolean namesLivesAt(WireReader in) {
        int at = in.position();
        int mark = in.int8();
        in.rewindTo(at);
        return mark == ANCHORED_WITH_LIVES_MARK;
    }

    private static long readAnchoredIn(WireReader in) {
        int at = in.position();
        int mark = in.int8();
        if (mark != ANCHORED_MARK && mark != ANCHORED_WITH_LIVES_MARK) {
            in.rewindTo(at);
            return NOT_ANCHORED;
        }
        long anchoredIn = in.varint();
        WireReader.require(anchoredIn >= 0, "a generation is out of range");
        return anchoredIn;
    }

    @Override
    public void write(WireWriter out) {
        writeHead(out).bool(deleted).value(keys);
        receipts.write(out, record);
    }

    /** Writes the outline of a state that is not deleted. */
    public void writeOutline(WireWriter out) {
        writeHead(out).varint(OUTLINE).varint(outline().receipts.horizon());
    }

    private WireWriter writeHead(WireWriter out) {
        out.int64(cell).varint(slot).varint(generation());
        if (!lives.isEmpty()) {
            out.int8(ANCHORED_WITH_LIVES_MARK).varint(anchoredIn).bytes(lives);
        } else if (isAnchored()) {
            out.int8(ANCHORED_MARK).varint(anchoredIn);
        }
        return membership.writeSeats(out).text(name).value(record).varint(takeovers);
    }

    /**
     * All that a new promote or attach needs: no keys, and in place of the receipts a horizon above all their stamps.
     * {@link #write} refuses it, so it is never carried to a member or stored.
     */
    public CellState outline() {
        var dropped = new Receipts(receipts.nextStamp() - 1, List.of());
        return new CellState(
                cell, slot, membership, name, record, takeovers, deleted, Keys.OMITTED, dropped, anchoredIn, lives);
    }

    public boolean isOutline() {
        return keys.isOmitted();
    }

    /** Whether the lowest ballot of the next slot is the {@linkplain Membership#anchor anchor}'s, and not the takeover. */
    public boolean isAnchored() {
        return anchoredIn != NOT_ANCHORED;
    }

    /** The same state, anchored in its generation unless it was before. Only a first state is made so outside a slot. */
    public CellState anchored() {
        return isAnchored() ? this : anchoredSince(generation());
    }

    CellState anchoredSince(long generation) {
        return new CellState(
                cell, slot, membership, name, record, takeovers, deleted, keys, receipts, generation, lives);
    }

    public long generation() {
        return membership.generation();
    }

    public Location location() {
        return new Location(cell, generation(), membership.nodes());
    }

    public boolean isSystem() {
        return name.startsWith(SYSTEM_PREFIX);
    }

    /** Whether anything but a change of members has been decided. */
    public boolean wasUsed() {
        return slot() > generation();
    }

    public int maxKeyBytes() {
        return isSystem() ? MAX_SYSTEM_KEY_BYTES : MAX_VOLUME_KEY_BYTES;
    }

    /**
     * Whether this can be a later state of the same cell. A seal can follow any state, since it is made from what
     * recovery could find. Differences are compared, so that a number at the end of its range has a next one too.
     */
    public boolean canFollow(CellState earlier) {
        boolean nothingWentBack = record.epoch() - earlier.record.epoch() >= 0
                && generation() - earlier.generation() >= 0
                && (deleted || !earlier.deleted)
                && (anchoredIn == earlier.anchoredIn || !earlier.isAnchored());
        return cell == earlier.cell && slot - earlier.slot > 0 && (nothingWentBack || membership.isSealed());
    }

    /** Whether both are the state of one slot, as all its members must hold it. */
    public boolean isSameAs(CellState other) {
        return equals(lives.equals(other.lives) ? other : other.with(other.membership, lives));
    }

    /** The receipts that an earlier state had and this has not, or null if others may have come and gone between. */
    public @Nullable List<Receipts.Receipt> receiptsDroppedSince(CellState earlier) {
        if (membership.isSealed()) {
            return null;
        }
        List<Receipts.Receipt> dropped = receipts.droppedSince(earlier.receipts);
        // A slot keeps all its own receipts, even if it drops all others.
        return dropped == null && slot == earlier.slot + 1 ? earlier.receipts.recent() : dropped;
    }

    /** Whether each command that was applied up to here has its receipt here, or was applied up to the other state. */
    public boolean lacksOnlyReceiptsOf(CellState other) {
        boolean isNext = slot == other.slot + 1 && !membership.isSealed(); // Each waiting write asks this of each slot.
        return cell == other.cell && (slot <= other.slot || isNext || receiptsDroppedSince(other) != null);
    }

    CellState inNextEpoch(String primary, @Nullable String secondary, boolean byTakeover) {
        Invariant.check(!deleted && record.hasCopyOn(primary), "an epoch goes to a server that had no copy");
        Invariant.check(!primary.equals(secondary), "both copies are on one server");
        var next = new VolumeRecord(record.epoch() + 1, primary, secondary);
        long history = (takeovers << 1) | (byTakeover ? 1 : 0);
        return new CellState(cell, slot, membership, name, next, history, deleted, keys, receipts, anchoredIn, lives);
    }

    CellState with(Keys changed) {
        return new CellState(
                cell, slot, membership, name, record, takeovers, deleted, changed, receipts, anchoredIn, lives);
    }

    CellState with(Membership changed, Bytes named) {
        Bytes kept = isAnchored() ? named : Bytes.EMPTY;
        return new CellState(cell, slot, changed, name, record, takeovers, deleted, keys, receipts, anchoredIn, kept);
    }

    CellState asDeleted() {
        return new CellState(
                cell, slot, membership, name, record, takeovers, true, Keys.NONE, receipts, anchoredIn, lives);
    }

    CellState inNextSlot(Receipts changed) {
        return new CellState(
                cell, slot + 1, membership, name, record, takeovers, deleted, keys, changed, anchoredIn, lives);
    }
}
