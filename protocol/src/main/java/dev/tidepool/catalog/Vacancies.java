package dev.tidepool.catalog;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * What a creator must know of its names: their entries, and the epoch below which no new volume may begin.
 *
 * @param foldedAgoUs no folded volume was deleted less than this long ago
 */
public record Vacancies(Entries entries, long leastEpoch, long foldedAgoUs) implements Writable {
    static Vacancies read(WireReader in) {
        return new Vacancies(Entries.read(in), in.varint(), in.varint());
    }

    @Override
    public void write(WireWriter out) {
        out.value(entries).varint(leastEpoch).varint(foldedAgoUs);
    }
}
