package dev.tidepool.retry;

import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/**
 * What a member remembers of a server's key, beside the cell's state.
 *
 * @param refusal the first that it heard of. Null in a reply if the member may have lost an earlier one
 * @param restamped some try went to the cell under another stamp than the key's
 */
record KeyNote(@Nullable Result refusal, boolean restamped) implements Writable {
    /** The reply is the member's note after it has merged the offered one into it. */
    static final Method<Offer, KeyNote> METHOD =
            new Method<>(116, "key.note", Offer::read, KeyNote::read).openTo(Role.SERVER);

    static final KeyNote BLANK = new KeyNote(null, false);

    /** A note, and whose it is. */
    record Offer(long cell, String server, long id, long stamp, KeyNote note) implements Writable {
        private static Offer read(WireReader in) {
            return new Offer(in.int64(), in.text(), in.int64(), in.varint(), KeyNote.read(in));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell).text(server).int64(id).varint(stamp).value(note);
        }
    }

    private static KeyNote read(WireReader in) {
        return new KeyNote(
                in.optional(each -> new Result(Verdict.REFUSED, VolumeRecord.read(each), each.list(WireReader::bytes))),
                in.bool());
    }

    @Override
    public void write(WireWriter out) {
        out.optional(refusal, (each, kept) -> each.value(kept.record()).list(kept.values(), WireWriter::bytes))
                .bool(restamped);
    }
}
