package dev.tidepool.catalog;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * A shard's entries for the names that were asked about, in order.
 *
 * @param fresh whether they held at some moment since the question was put; always so if one has no location
 * @param full whether amendments were all refused for want of room
 */
public record Entries(List<CatalogEntry> list, boolean fresh, boolean full) implements Writable {
    static Entries read(WireReader in) {
        return new Entries(in.list(CatalogEntry::read), in.bool(), in.bool());
    }

    @Override
    public void write(WireWriter out) {
        out.list(list).bool(fresh).bool(full);
    }

    public CatalogEntry first() {
        return list.get(0);
    }
}
