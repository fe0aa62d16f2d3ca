package dev.tidepool.catalog;

import dev.tidepool.env.Pauses;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Finishes a shard's move from outside. Only its members drive a shard, so if the former ones cannot reach the new ones,
 * none can serve. A read by a party that reaches both carries the state over, as it does for a volume.
 */
final class ShardCarrier {
    private static final Method<Plea, Nothing> METHOD = new Method<Plea, Nothing>(
                    MethodCode.CATALOG_CARRY, in -> new Plea(in.upTo(Integer.MAX_VALUE)), Nothing::read)
            .openTo(Role.READER)
            .withAnyPrefix();

    private static final int HELPERS = 3;

    private final Rpc rpc;
    private final Contacts contacts;
    private final IntConsumer reader;
    private long nextPleaNs;

    private record Plea(int shardKey) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.varint(shardKey);
        }
    }

    ShardCarrier(Rpc rpc, Contacts contacts) {
        this.rpc = rpc;
        this.contacts = contacts;
        reader = contacts.shardReader(rpc);
        nextPleaNs = rpc.scheduler().nowNs();
    }

    void serve(Dispatcher dispatcher) {
        dispatcher.serve(METHOD, (plea, responder) -> reader.accept(plea.shardKey()));
    }

    /** For a shard that cannot serve. This party may not know where it is, or be cut off too, so it asks a few nodes as well. */
    void help(int shardKey) {
        reader.accept(shardKey);
        long nowNs = rpc.scheduler().nowNs();
        if (nowNs - nextPleaNs < 0) {
            return;
        }
        // Thousands of calls may wait for a shard that is simply down.
        nextPleaNs = nowNs + Pauses.ASK_AGAIN_NS;
        List<NodeInfo> nodes = contacts.knownNodes();
        for (int i = 0; i < HELPERS && !nodes.isEmpty(); i++) {
            int node = nodes.get(rpc.random().nextInt(nodes.size())).id();
            contacts.met(node);
            rpc.tell(List.of(node), METHOD, Priority.BACKGROUND, new Plea(shardKey));
        }
    }
}
