package dev.tidepool.retry;

import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Canvass;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Objects;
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

    /** {@code server} is given as in a {@link Request}. */
    record Offer(long cell, @Nullable String server, long id, KeyMark mark) implements Writable {
        private static Offer read(WireReader in) {
            return new Offer(in.int64(), in.optional(WireReader::text), in.int64(), KeyMark.read(in));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell).optional(server, WireWriter::text).int64(id).value(mark);
        }
    }

    /** Adds this to the request's key. {@code done} hears all that a majority has, or null if none answered in its time. */
    void addTo(Request request, Location cell, Rpc rpc, Consumer<@Nullable KeyMark> done) {
        var offer = new Offer(
                cell.cell(),
                request.server(),
                Objects.requireNonNull(request.key()).id(),
                this);
        new Canvass<>(rpc, METHOD, request.priority(), offer, NONE)
                .start(
                        cell.nodes(),
                        request.timeoutNs(),
                        marks -> marks.size() >= Seat.MAJORITY,
                        marks -> done.accept(
                                marks == null ? null : marks.stream().reduce(this, KeyMark::and)));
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
