package dev.tidepool.retry;

import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Canvass;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What has happened to a key that ends an epoch. No clock may stop such a request, so it can pass the horizon that
 * otherwise stands for a dropped receipt.
 *
 * @param refused a try was refused, though a later one could be granted
 * @param restamped a try went to the cell under another stamp than the key's, or under none
 */
record KeyMark(boolean refused, boolean restamped) implements Writable {
    /** The reply is the member's mark, with the offered one added. */
    static final Method<Offer, KeyMark> METHOD =
            new Method<>(120, "key.mark", Offer::read, KeyMark::read).openTo(Role.SERVER);

    static final KeyMark NONE = new KeyMark(false, false);
    static final KeyMark REFUSED = new KeyMark(true, false);
    static final KeyMark RESTAMPED = new KeyMark(false, true);

    private static final long GRACE_NS = Scheduler.SECOND / 2;

    /** {@code server} is given as in a {@link Request}. */
    record Offer(long cell, @Nullable String server, KeyRange keys, KeyMark mark) implements Writable {
        private static Offer read(WireReader in) {
            return new Offer(in.int64(), in.optional(WireReader::text), KeyRange.read(in), KeyMark.read(in));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell).optional(server, WireWriter::text).value(keys).value(mark);
        }
    }

    /** Adds this to the request's key. {@code done} hears all that a majority has, or null if none answered in its time. */
    void addTo(Request request, Location cell, Rpc rpc, Consumer<@Nullable KeyMark> done) {
        canvass(request, cell, rpc)
                .start(
                        cell.nodes(),
                        request.timeoutNs(),
                        marks -> marks.size() >= Seat.MAJORITY,
                        marks -> done.accept(
                                marks == null ? null : marks.stream().reduce(this, KeyMark::and)));
    }

    /** Like {@code REFUSED.addTo}, but {@code done} hears that mark only if a majority has stored it. */
    static void storeRefusal(Request request, Location cell, Rpc rpc, Consumer<@Nullable KeyMark> done) {
        REFUSED.canvass(request, cell, rpc)
                .withGrace(GRACE_NS)
                .start(
                        cell.nodes(),
                        request.timeoutNs(),
                        marks -> refusals(marks) >= Seat.MAJORITY || marks.size() - refusals(marks) >= Seat.MAJORITY,
                        marks -> done.accept(
                                marks == null
                                        ? null
                                        : new KeyMark(
                                                refusals(marks) >= Seat.MAJORITY,
                                                marks.stream().anyMatch(KeyMark::restamped))));
    }

    private static long refusals(List<KeyMark> marks) {
        return marks.stream().filter(KeyMark::refused).count();
    }

    private Canvass<Offer, KeyMark> canvass(Request request, Location cell, Rpc rpc) {
        var offer = new Offer(cell.cell(), request.server(), KeyRange.of(request), this);
        return new Canvass<>(rpc, METHOD, request.priority(), offer, NONE);
    }

    KeyMark and(KeyMark other) {
        return new KeyMark(refused || other.refused, restamped || other.restamped);
    }

    static KeyMark read(WireReader in) {
        return new KeyMark(in.bool(), in.bool());
    }

    @Override
    public void write(WireWriter out) {
        out.bool(refused).bool(restamped);
    }
}
