package dev.tidepool.watch;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * Asks a member for news of some cells, for one lease. It answers at once, and again whenever it has news.
 *
 * @param watcher random, and the same in all of one party's subscriptions
 * @param number above 0, and repeated by the first answer
 */
record Subscription(long watcher, long number, List<Known> cells) implements Writable {
    static final Method<Subscription, Notices> METHOD = new Method<Subscription, Notices>(
                    MethodCode.WATCH, Subscription::read, Notices::read)
            .openTo(Role.READER)
            .withAnyPrefix();

    /** With its answer, about one datagram each way. */
    static final int MAX_CELLS = 64;

    /** What the watcher knows of one cell. */
    record Known(long cell, long epoch, long generation) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int64(cell).varint(epoch).varint(generation);
        }
    }

    private static Subscription read(WireReader in) {
        var read = new Subscription(
                in.int64(), in.varint(), in.list(each -> new Known(each.int64(), each.varint(), each.varint())));
        WireReader.require(read.cells.size() <= MAX_CELLS, "a subscription has too many cells");
        return read;
    }

    @Override
    public void write(WireWriter out) {
        out.int64(watcher).varint(number).list(cells);
    }
}
