package dev.tidepool.inspect;

import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one survey found, by node id.
 *
 * @param vitals of the nodes that answered
 * @param uncounted nodes that answered, but then did not count their cells
 * @param listedVolumes by the catalog, or null unless a member of each shard answered
 */
public record Sighting(
        List<Vitals> vitals,
        Opinion opinion,
        Impact impact,
        List<Integer> uncounted,
        @Nullable Long listedVolumes) implements Writable {
    long volumes() {
        return listedVolumes == null ? impact.get(Count.VOLUMES) : listedVolumes;
    }

    static Sighting read(WireReader in) {
        return new Sighting(
                in.list(Vitals::read),
                Opinion.read(in),
                Impact.read(in),
                in.list(WireReader::int32),
                in.optional(WireReader::varint));
    }

    @Override
    public void write(WireWriter out) {
        out.list(vitals).value(opinion).value(impact).list(uncounted, WireWriter::int32);
        out.optional(listedVolumes, WireWriter::varint);
    }
}
