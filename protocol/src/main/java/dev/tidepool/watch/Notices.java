package dev.tidepool.watch;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A member's news for one watcher.
 *
 * @param subscription the number of the one that this answers, or 0
 */
record Notices(long subscription, List<Notice> list) implements Writable {
    /**
     * News of one cell.
     *
     * @param record null if something has happened that only a read can tell
     * @param round null if the record is decided. Otherwise it follows from the member's vote, which is on its disk
     */
    record Notice(
            long cell,
            @Nullable VolumeRecord record,
            @Nullable Round round) implements Writable {
        static Notice unclear(long cell) {
            return new Notice(cell, null, null);
        }

        static Notice read(WireReader in) {
            return new Notice(
                    in.int64(),
                    in.optional(VolumeRecord::read),
                    in.optional(each -> new Round(each.varint(), Ballot.read(each))));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell).optional(record, WireWriter::value).optional(round, WireWriter::value);
        }
    }

    /** All votes of one round are for one value. */
    record Round(long slot, Ballot ballot) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.varint(slot).value(ballot);
        }
    }

    static Notices read(WireReader in) {
        return new Notices(in.varint(), in.list(Notice::read));
    }

    @Override
    public void write(WireWriter out) {
        out.varint(subscription).list(list);
    }
}
