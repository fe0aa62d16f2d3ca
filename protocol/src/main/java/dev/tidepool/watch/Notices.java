package dev.tidepool.watch;

import dev.tidepool.cell.Location;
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
     * @param moved where the cell has gone, if that is the news
     */
    record Notice(
            long cell,
            @Nullable VolumeRecord record,
            @Nullable Round round,
            @Nullable Location moved) implements Writable {
        /** In place of the flag that says whether a round follows. */
        private static final int MOVED = 2;

        private static final int ROUND_WITH_LIVES = 3;

        Notice(long cell, @Nullable VolumeRecord record, @Nullable Round round) {
            this(cell, record, round, null);
        }

        static Notice unclear(long cell) {
            return new Notice(cell, null, null);
        }

        static Notice read(WireReader in) {
            long cell = in.int64();
            VolumeRecord record = in.optional(VolumeRecord::read);
            int form = in.upTo(ROUND_WITH_LIVES);
            return form == MOVED
                    ? new Notice(cell, record, null, Location.read(in))
                    : new Notice(
                            cell,
                            record,
                            form == 0
                                    ? null
                                    : new Round(
                                            in.varint(), Ballot.read(in), form == ROUND_WITH_LIVES ? in.int64() : 0));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell).optional(record, WireWriter::value);
            if (moved != null) {
                out.varint(MOVED).value(moved);
            } else if (round != null && round.lives != 0) {
                out.varint(ROUND_WITH_LIVES).value(round).int64(round.lives);
            } else {
                out.optional(round, WireWriter::value);
            }
        }
    }

    /**
     * All votes of one round are for one value.
     *
     * @param lives the digest of those that the member knows. Votes count together only if theirs are the same
     */
    record Round(long slot, Ballot ballot, long lives) implements Writable {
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
