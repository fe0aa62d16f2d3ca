package dev.tidepool.consensus;

import dev.tidepool.cell.Membership;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * A wiped node's claim to the seat that it lost in one cell. The latest fill holds the seat, and any fill is later than
 * the disk that granted it.
 *
 * @param count from 1, and above those of the fills that the node was told of
 * @param holder the node's incarnation, which also tells two fills with one count apart
 * @param seated whether the node is known to have caught up and synced the row
 */
public record Fill(int node, int count, int holder, boolean seated) implements Writable {
    public static final Fill NONE = new Fill(0, 0, 0, false);

    /** Leaves room to count on. */
    public static final int MAX_COUNT = 1 << 30;

    public static Fill read(WireReader in) {
        return new Fill(in.int32(), in.upTo(MAX_COUNT), in.int32(), in.bool());
    }

    @Override
    public void write(WireWriter out) {
        out.int32(node).varint(count).int32(holder).bool(seated);
    }

    public boolean isNone() {
        return count == 0;
    }

    /** The incarnation whose disk speaks for the seat. None does while the refill is unfinished. */
    public int heldBy() {
        return seated ? holder : Membership.NO_INCARNATION;
    }

    public boolean isAfter(Fill other) {
        return count != other.count ? count > other.count : holder > other.holder;
    }

    public boolean isSameAs(Fill other) {
        return count == other.count && holder == other.holder;
    }

    public boolean isNewsTo(Fill known) {
        return isAfter(known) || (isSameAs(known) && seated && !known.seated);
    }

    public Fill asClaim() {
        return new Fill(node, count, holder, false);
    }

    public Fill asSeated() {
        return new Fill(node, count, holder, true);
    }
}
