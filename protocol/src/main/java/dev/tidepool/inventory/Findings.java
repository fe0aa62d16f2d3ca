package dev.tidepool.inventory;

import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * One node's answer to a search, with what the asker has to confirm before it calls the search complete. A node's
 * roster and its rows can both be out of date, so it concludes nothing from them alone.
 *
 * @param candidates stranded only if there are too many doubtful volumes to name
 * @param doubtful the volumes whose cells, as this node last knew them, have no quorum without the silent nodes
 * @param assumed what it took the members of its other cells to be worth, by its roster
 * @param own what its own seats are worth, by its disk
 */
record Findings(Candidates candidates, List<Bytes> doubtful, List<Seats> assumed, List<Seats> own) implements Writable {
    static final Method<Inquiry, Findings> METHOD =
            new Method<Inquiry, Findings>(47, "inventory.find", Inquiry::read, Findings::read).openTo(Role.SERVER);

    /** @param asked the {@link #digestOf} of the nodes that the search is put to */
    record Inquiry(Candidates.Search search, long asked) implements Writable {
        static long digestOf(List<Integer> nodes) {
            return nodes.stream().mapToLong(Integer::toUnsignedLong).sum();
        }

        static Inquiry read(WireReader in) {
            return new Inquiry(Candidates.Search.read(in), in.int64());
        }

        @Override
        public void write(WireWriter out) {
            out.value(search).int64(asked);
        }
    }

    /** The standing of all the seats of one incarnation of a node. */
    record Seats(int node, int incarnation, Standing standing) implements Writable {
        private static final List<Standing> STANDINGS = List.of(Standing.values());

        static Seats read(WireReader in) {
            return new Seats(in.int32(), in.int32(), in.oneOf(STANDINGS));
        }

        /** Whether these are the assumed seats, and are worth no less. */
        boolean confirm(Seats assumed) {
            return incarnation == assumed.incarnation && assumed.standing.orWorse(standing) == assumed.standing;
        }

        @Override
        public void write(WireWriter out) {
            out.int32(node).int32(incarnation).varint(STANDINGS.indexOf(standing));
        }
    }

    /** For a client of 0.4.0, which confirms nothing. */
    Candidates unconfirmed() {
        boolean stranded = candidates.stranded() || !doubtful.isEmpty() || !assumed.isEmpty();
        return new Candidates(candidates.names(), candidates.more(), stranded);
    }

    private static Findings read(WireReader in) {
        return new Findings(
                Candidates.read(in), in.list(WireReader::bytes), in.list(Seats::read), in.list(Seats::read));
    }

    @Override
    public void write(WireWriter out) {
        out.value(candidates).list(doubtful, WireWriter::bytes).list(assumed).list(own);
    }
}
