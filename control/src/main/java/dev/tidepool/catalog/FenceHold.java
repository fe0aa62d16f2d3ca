package dev.tidepool.catalog;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.Location;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * A creator's plea to a shard's members, to put fences off until it has claimed the name. It is for those of all names,
 * since unused names share an entry.
 *
 * @param lastCell that of the name's free entry
 */
public record FenceHold(String name, long lastCell) implements Writable {
    static final Method<FenceHold, Nothing> METHOD =
            new Method<>(MethodCode.CATALOG_HOLD_FENCES, FenceHold::read, Nothing::read);

    /** If it is lost, the creator may lose once more, and then tells it again. */
    public void tell(Rpc rpc, RosterView roster) {
        Location shard = new ShardMap(roster, null).locate(Shards.keyOf(name));
        if (shard != null) {
            rpc.tell(shard.nodes(), METHOD, Priority.CLIENT, this);
        }
    }

    boolean isEndedBy(CatalogEntry entry) {
        return entry.location() != null || entry.cell() != lastCell;
    }

    private static FenceHold read(WireReader in) {
        return new FenceHold(in.text(), in.int64());
    }

    @Override
    public void write(WireWriter out) {
        out.text(name).int64(lastCell);
    }
}
