package dev.tidepool.watch;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Asks a member for news of some cells, for one lease. It answers at once, and again whenever it has news.
 *
 * @param watcher random, and the same in all of one party's subscriptions
 * @param number above 0, and repeated by the first answer
 * @param slots for the cells whose keys are watched too: the latest slot that the watcher has read
 */
record Subscription(long watcher, long number, List<Known> cells, Map<Long, Long> slots) implements Writable {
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
        long watcher = in.int64();
        long number = in.varint();
        List<Known> cells = in.list(each -> new Known(each.int64(), each.varint(), each.varint()));
        WireReader.require(cells.size() <= MAX_CELLS, "a subscription has too many cells");
        var slots = new TreeMap<Long, Long>();
        while (in.hasMore()) {
            slots.put(in.int64(), in.varint());
        }
        return new Subscription(watcher, number, cells, slots);
    }

    @Override
    public void write(WireWriter out) {
        out.int64(watcher).varint(number).list(cells);
        slots.forEach((cell, slot) -> out.int64(cell).varint(slot));
    }
}
