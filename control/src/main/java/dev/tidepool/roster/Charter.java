package dev.tidepool.roster;

import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * What a cluster's catalog is built from. In the roster the last writer wins, which would let two founders build two
 * catalogs. So each seed keeps the first charter that it is shown, and a founder needs the word of every seed.
 *
 * @param nodeList a hash of the founding nodes' names and labels
 */
public record Charter(long nodeList, int shards) implements Writable {
    /** The reply is the charter that the node has synced, which may be an earlier one. */
    public static final Method<Charter, Charter> SIGN =
            new Method<>(MethodCode.ROSTER_CHARTER, Charter::read, Charter::read);

    /** The row of {@link Table#NODE} that holds it. */
    private static final long ROW = 2;

    static void serve(Store store, Dispatcher dispatcher) {
        dispatcher.serve(SIGN, (shown, responder) -> {
            byte[] row = store.get(Table.NODE, ROW);
            Charter kept = row == null ? shown : new WireReader(row).whole(Charter::read);
            if (store.fault() == null) {
                store.put(Table.NODE, ROW, kept.encode());
                store.whenDurable(() -> responder.answer(kept));
            }
        });
    }

    private static Charter read(WireReader in) {
        return new Charter(in.int64(), in.upTo(RosterView.MAX_SHARDS));
    }

    @Override
    public void write(WireWriter out) {
        out.int64(nodeList).varint(shards);
    }
}
