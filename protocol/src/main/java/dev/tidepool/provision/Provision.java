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
import dev.tidepool.topology.Names;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a provisioner, or a program with the cluster key, asks of a node. */
public final class Provision {
    /** It comes first, and changes nothing. */
    public static final Method<Servers, Stamp> STAMP = method(MethodCode.PROVISION_STAMP, Servers::read, Stamp::read);

    public static final Method<Order, Made> CREATE = method(MethodCode.PROVISION_CREATE, Order::read, Made::read);
    public static final Method<Search, Found> LIST = method(MethodCode.PROVISION_LIST, Search::read, Found::read);

    /** A node works this long for one request, whether its caller still waits or not. */
    public static final long TURN_NS = Timeouts.PATIENT_NS;

    private Provision() {}

    private static <Q extends Writable, R extends Writable> Method<Q, R> method(
            MethodCode code, Function<WireReader, Q> request, Function<WireReader, R> reply) {
        return new Method<>(code, request, reply).openTo(Role.PROVISIONER).withAnyPrefix();
    }

    /** Those that an {@link Order} is to name. */
    public record Servers(List<String> names) implements Writable {
        private static Servers read(WireReader in) {
            List<String> names = in.list(each -> Names.check("server", each.text()));
            WireReader.require(names.size() <= 2, "a volume has two servers at most");
            return new Servers(names);
        }

        @Override
        public void write(WireWriter out) {
            out.list(names, WireWriter::text);
        }
    }

    /** The cluster's time, and one of the {@link Servers} that no node in reach knows. */
    public record Stamp(long nowUs, @Nullable String unknown) implements Writable {
        private static Stamp read(WireReader in) {
            return new Stamp(in.varint(), in.optional(WireReader::text));
        }

        @Override
        public void write(WireWriter out) {
            out.varint(nowUs).optional(unknown, WireWriter::text);
        }
    }

    /** The id and stamp are a request key, so that a repeat or a late copy gets the same answer and creates nothing. */
    public record Order(long id, long stamp, NewVolume volume) implements Writable {
        private static Order read(WireReader in) {
            return new Order(
                    in.int64(),
                    in.varint(),
                    new NewVolume(
                            in.text(),
                            in.text(),
                            in.optional(WireReader::text),
                            in.varint(),
                            Heritage.NONE,
                            Keys.read(in)));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(id).varint(stamp).text(volume.name()).text(volume.primary());
            out.optional(volume.secondary(), WireWriter::text)
                    .varint(volume.leastEpoch())
                    .value(volume.keys());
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
                    in.list(VolumePage.Volume::read),
                    in.optional(WireReader::text),
                    in.bool(),
                    null,
                    in.optional(WireReader::text)));
        }

        @Override
        public void write(WireWriter out) {
            out.list(page.volumes());
            out.optional(page.next(), WireWriter::text).bool(page.complete()).optional(page.doubt(), WireWriter::text);
        }
    }
}
