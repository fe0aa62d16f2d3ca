package dev.tidepool.roster;

import dev.tidepool.store.DiskException;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;

/**
 * The level whose forms a data folder may hold. The row enters the log before any such form does, so no crash keeps a
 * form without it. Releases up to 0.3.0 refuse a log that has its table, and later ones read the row.
 */
final class StoredProtocol {
    private static final long ROW = 0;

    private StoredProtocol() {}

    /** Throws {@link DiskException} if the folder is beyond this program. */
    static int read(Store store) {
        byte[] row = store.get(Table.PROTOCOL, ROW);
        int level = row == null ? Protocol.V1 : new WireReader(row).whole(WireReader::int32);
        if (level > Protocol.LATEST) {
            throw new DiskException("the data folder is at protocol level " + level + ", but this program has only "
                    + Protocol.LATEST + ": run a newer Tidepool");
        }
        return level;
    }

    /** A program stores no form beyond its own level, whatever the cluster's is. */
    static void raise(Store store, int clusterLevel) {
        int level = Math.min(clusterLevel, Protocol.LATEST);
        if (level > read(store)) {
            store.put(Table.PROTOCOL, ROW, new WireWriter().int32(level).toArray());
        }
    }
}
