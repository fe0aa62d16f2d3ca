package dev.tidepool.cell;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A member's note of one change of a volume's record. A vote proves nothing but {@code was}.
 *
 * @param atMs since the member's start
 * @param was the decided record before it. For a cell's first state it is that state's own
 * @param record after it; null in a vote for a deletion
 */
public record RecordNote(
        long atMs,
        String volume,
        VolumeRecord was,
        long cell,
        long slot,
        Kind kind,
        boolean decided,
        @Nullable VolumeRecord record)
        implements Writable {

    /** What a change was. It is unknown to a member that skipped a slot, or if one slot held several. The order is sent. */
    public enum Kind {
        CREATE,
        PROMOTE,
        ATTACH,
        SWITCHOVER,
        DELETE,
        UNKNOWN,
        /** A catalog shard's vote to give the name to the cell, which can come long after its creation. It has only an epoch. */
        CLAIM;

        private static final List<Kind> ALL = List.of(values());

        /** Of what led from one record of a cell to a later one. */
        public static Kind between(VolumeRecord was, VolumeRecord now, boolean inOneSlot) {
            if (now.secondary() == null) {
                return PROMOTE;
            }
            if (now.epoch() == was.epoch() + 1) {
                return ATTACH;
            }
            boolean swapped = was.isSecondary(now.primary(), now.epoch() - 2)
                    && was.primary().equals(now.secondary());
            return swapped && inOneSlot ? SWITCHOVER : UNKNOWN;
        }
    }

    public boolean isOfNewCell() {
        return kind == Kind.CREATE || kind == Kind.CLAIM;
    }

    public static RecordNote read(WireReader in) {
        return new RecordNote(
                in.varint(),
                in.text(),
                VolumeRecord.read(in),
                in.int64(),
                in.varint(),
                in.oneOf(Kind.ALL),
                in.bool(),
                in.optional(VolumeRecord::read));
    }

    @Override
    public void write(WireWriter out) {
        writeChange(out.varint(atMs).text(volume).value(was), cell, slot, kind, decided)
                .optional(record);
    }

    /** The fields between the two records, for a member that writes a note without making one. */
    public static WireWriter writeChange(WireWriter out, long cell, long slot, Kind kind, boolean decided) {
        return out.int64(cell).varint(slot).varint(Kind.ALL.indexOf(kind)).bool(decided);
    }
}
