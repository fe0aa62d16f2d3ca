package dev.tidepool.watch;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** The epoch in which volumes begin since the last restore or recovery, by one node's roster. */
record Era(long firstEpoch) implements Writable {
    static final Method<Nothing, Era> METHOD =
            new Method<>(49, "watch.era", Nothing::read, in -> new Era(in.varint())).openTo(Role.READER);

    static final Era FIRST = new Era(1);

    /** Eras are times in microseconds, and the node may have missed a later one. None follows within a millisecond. */
    private static final long LEAST_GAP = 1_000;

    /** Whether the entry begins just after a volume of this era, as it does only if that one was deleted. */
    boolean hadDeletionBefore(CatalogEntry entry) {
        long lead = entry.epoch() - firstEpoch;
        return lead >= 2 && lead < LEAST_GAP;
    }

    @Override
    public void write(WireWriter out) {
        out.varint(firstEpoch);
    }
}
