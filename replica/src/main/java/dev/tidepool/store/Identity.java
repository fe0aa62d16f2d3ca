package dev.tidepool.store;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Whose log a folder holds. Every format version keeps the checksum of the whole file, the magic and the version first.
 *
 * @param logId random; each segment and frame repeats it, so that neither another log's bytes nor a value can pass for
 *     a part of this log
 */
record Identity(long cluster, int node, long logId) {
    static final String FILE = "store.id";
    /** The log has a copy of the file in the store's own table, so that it can do without the file. */
    static final long KEY = 2;

    static final int VERSION = 1;
    static final int MOST_BYTES = 4096;

    /** "TIDEPOOL". */
    private static final long MAGIC = 0x5449_4445_504F_4F4CL;

    private static final int LASTING_BYTES = 16;
    private static final int BYTES = 36;

    byte[] encode() {
        ByteBuffer out = Checksums.allocate(BYTES).putLong(MAGIC).putInt(VERSION);
        return Checksums.seal(out.putLong(cluster).putInt(node).putLong(logId));
    }

    /** Returns null if the file is damaged, and throws if it is of a newer version. */
    static @Nullable Identity decode(byte[] file) {
        ByteBuffer in = Checksums.open(file, 0, file.length);
        if (in == null || file.length < LASTING_BYTES || in.getLong() != MAGIC) {
            return null;
        }
        int version = in.getInt();
        if (version > VERSION) {
            throw new DiskException("the data folder has format version " + version + ", but this program reads only "
                    + VERSION + ": run a newer Tidepool");
        }
        return file.length == BYTES ? new Identity(in.getLong(), in.getInt(), in.getLong()) : null;
    }

    /** Null for a log that only releases before 0.6.0 have written. */
    static @Nullable Identity in(Tables tables) {
        byte[] row = tables.rows(Tables.OWN).get(KEY);
        return row == null ? null : decode(row);
    }

    void requireOwner(long ownCluster, int ownNode) {
        if (cluster != ownCluster || node != ownNode) {
            throw new DiskException(String.format(
                    "the data folder belongs to node %s of cluster %016x, but this is node %s of cluster %016x:"
                            + " use this node's own folder, or a new one. Do not empty this one",
                    node, cluster, ownNode, ownCluster));
        }
    }
}
