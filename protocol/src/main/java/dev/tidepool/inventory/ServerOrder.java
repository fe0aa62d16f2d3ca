package dev.tidepool.inventory;

import dev.tidepool.env.Network;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/** Has a node run {@link Inventory#make} for a program with the cluster key. The id is the same in each repeat. */
public record ServerOrder(long id, Inventory.Change change, String server, String version, long timeoutNs)
        implements Writable {
    public static final Method<ServerOrder, Ended> METHOD =
            new Method<>(MethodCode.SERVER_CHANGE, ServerOrder::read, Ended::read);

    private static final List<Inventory.Change> CHANGES = List.of(Inventory.Change.values());

    /** The answer. */
    public record Ended(ServerChange change) implements Writable {
        /** Half of what fits in a message. */
        private static final int MAX_BYTES = Network.MAX_MESSAGE_BYTES / 2;

        private static final List<ServerChange.Status> STATUSES = List.of(ServerChange.Status.values());

        /** Leaves out the volumes that do not fit, and says so. */
        public static Ended fitting(ServerChange change) {
            List<VolumePage.Volume> all = change.remaining();
            var sent = new Ended(change);
            for (int count = all.size() / 2; sent.encode().length > MAX_BYTES; count /= 2) {
                String message = change.message() + "; only " + count + " of " + all.size() + " volumes are named here";
                sent = new Ended(new ServerChange(change.status(), message, all.subList(0, count)));
            }
            return sent;
        }

        private static Ended read(WireReader in) {
            return new Ended(new ServerChange(in.oneOf(STATUSES), in.text(), in.list(VolumePage.Volume::read)));
        }

        @Override
        public void write(WireWriter out) {
            out.varint(STATUSES.indexOf(change.status())).text(change.message()).list(change.remaining());
        }
    }

    private static ServerOrder read(WireReader in) {
        return new ServerOrder(in.int64(), in.oneOf(CHANGES), Names.check("server", in.text()), in.text(), in.varint());
    }

    @Override
    public void write(WireWriter out) {
        out.int64(id).varint(CHANGES.indexOf(change)).text(server).text(version).varint(timeoutNs);
    }
}
