package dev.tidepool.inventory;

import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * The first names that match a search, by one node's states and votes.
 *
 * @param more whether it has further ones
 * @param stranded whether it knows of a cell in which the nodes that are not silent make no quorum
 */
record Candidates(List<Bytes> names, boolean more, boolean stranded) implements Writable {

    /** @param id tells a repeat from a new search, which must not be answered from an earlier pass */
    record Search(long id, Bytes prefix, Bytes server, boolean oneCopy, Bytes after, int most, List<Integer> silent)
            implements Writable {
        static Search read(WireReader in) {
            return new Search(
                    in.int64(),
                    in.bytes(),
                    in.bytes(),
                    in.bool(),
                    in.bytes(),
                    in.upTo(VolumeQuery.MAX_LIMIT),
                    in.list(WireReader::int32));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(id).bytes(prefix).bytes(server).bool(oneCopy).bytes(after).varint(most);
            out.list(silent, WireWriter::int32);
        }
    }

    static Candidates read(WireReader in) {
        return new Candidates(in.list(WireReader::bytes), in.bool(), in.bool());
    }

    @Override
    public void write(WireWriter out) {
        out.list(names, WireWriter::bytes).bool(more).bool(stranded);
    }
}
