package dev.tidepool.provision;

import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Role;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.TimeOfDay;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.Function;

/** What a provisioner asks of a node. */
public final class Provision {
    /** The cluster's time, for an {@link Order}. */
    public static final Method<Nothing, TimeOfDay> STAMP =
            method(MethodCode.PROVISION_STAMP, Nothing::read, TimeOfDay::read);

    public static final Method<Order, Made> CREATE = method(MethodCode.PROVISION_CREATE, Order::read, Made::read);
    public static final Method<Search, Found> LIST = method(MethodCode.PROVISION_LIST, Search::read, Found::read);

    /** A node works this long for one request, whether its caller still waits or not. */
    public static final long TURN_NS = Timeouts.PATIENT_NS;

    private Provision() {}

    private static <Q extends Writable, R extends Writable> Method<Q, R> method(
            MethodCode code, Function<WireReader, Q> request, Function<WireReader, R> reply) {
        return new Method<>(code, request, reply).openTo(Role.PROVISIONER).withAnyPrefix();
    }

    /** The id and stamp are a request key, so that a repeat or a late copy gets the same answer and creates nothing. */
    public record Order(long id, long stamp, NewVolume volume) implements Writable {
        private static Order read(WireReader in) {
            return new Order(
                    in.int64(),
                    in.varint(),
                    new NewVolume(
                            in.text(), in.text(), in.optional(WireReader::text), 1, Heritage.NONE, Keys.read(in)));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(id).varint(stamp).text(volume.name()).text(volume.primary());
            out.optional(volume.secondary(), WireWriter::text).value(volume.keys());
        }
    }

    /** The answer to an {@link Order}. */
    public record Made(Creation creation) implements Writable {
        private static final List<Creation.Status> STATUSES = List.of(Creation.Status.values());

        private static Made read(WireReader in) {
            return new Made(new Creation(
                    in.oneOf(STATUSES),
                    in.optional(each -> new Route(each.text(), Location.read(each), each.optional(VolumeRecord::read))),
                    in.text()));
        }

        @Override
        public void write(WireWriter out) {
            out.varint(STATUSES.indexOf(creation.status()))
                    .optional(
                            creation.route(),
                            (to, route) -> to.text(route.name())
                                    .value(route.location())
                                    .optional(route.record(), WireWriter::value))
                    .text(creation.problem());
        }
    }

    /** The id is the same in each repeat. */
    public record Search(long id, VolumeQuery query) implements Writable {
        private static Search read(WireReader in) {
            return new Search(
                    in.int64(),
                    new VolumeQuery(
                            in.text(),
                            in.optional(WireReader::text),
                            in.bool(),
                            in.text(),
                            in.upTo(VolumeQuery.MAX_LIMIT)));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(id).text(query.prefix()).optional(query.server(), WireWriter::text);
            out.bool(query.oneCopy()).text(query.after()).varint(query.limit());
        }
    }

    /** The answer to a {@link Search}. */
    public record Found(VolumePage page) implements Writable {
        private static Found read(WireReader in) {
            return new Found(new VolumePage(
                    in.list(each -> new VolumePage.Volume(each.text(), each.optional(VolumeRecord::read))),
                    in.optional(WireReader::text),
                    in.bool(),
                    null,
                    in.optional(WireReader::text)));
        }

        @Override
        public void write(WireWriter out) {
            out.list(
                    page.volumes(),
                    (to, volume) -> to.text(volume.name()).optional(volume.record(), WireWriter::value));
            out.optional(page.next(), WireWriter::text).bool(page.complete()).optional(page.doubt(), WireWriter::text);
        }
    }
}
