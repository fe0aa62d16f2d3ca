package dev.tidepool.watch;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.topology.Site;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's hints of volumes that may have come to name a server. It repeats them until they are confirmed.
 *
 * @param starting whether the lease is new, and what the node had then has not all been confirmed
 * @param site the server's, if the node knows it
 */
record Arrivals(
        long number,
        List<Hint> hints,
        boolean starting,
        @Nullable Site site) implements Writable {
    static final Method<Interest, Arrivals> METHOD = new Method<Interest, Arrivals>(
                    MethodCode.WATCH_ARRIVALS,
                    in -> new Interest(in.int64(), in.text(), in.int64()),
                    in -> new Arrivals(
                            in.int64(),
                            in.list(each -> new Hint(each.text(), each.varint())),
                            in.bool(),
                            in.optional(Site::read)))
            .openTo(Role.SERVER);

    /** Asks for one lease of hints, and confirms those of one answer. A new lease begins with all that the node has. */
    record Interest(long follower, String server, long confirmed) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int64(follower).text(server).int64(confirmed);
        }
    }

    /** It may rest on a vote that loses, or on a cell that has yet to get its name. */
    record Hint(String volume, long epoch) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.text(volume).varint(epoch);
        }
    }

    @Override
    public void write(WireWriter out) {
        out.int64(number).list(hints).bool(starting).optional(site, WireWriter::value);
    }
}
