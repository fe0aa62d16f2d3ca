package dev.tidepool.inspect;

import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one survey found, by node id.
 *
 * @param vitals of the nodes that answered
 * @param uncounted nodes that answered, but then did not count their cells
 * @param listedVolumes by the catalog, or null unless a member of each shard answered
 * @param ageMs how long before it was handed over the survey began
 */
public record Sighting(
        List<Vitals> vitals,
        Opinion opinion,
        Impact impact,
        List<Integer> uncounted,
        @Nullable Long listedVolumes,
        long ageMs)
        implements Writable {
    long volumes() {
        return listedVolumes == null ? impact.get(Count.VOLUMES) : listedVolumes;
    }

    /** How many more volumes the catalog lists than the members counted. */
    long missedVolumes() {
        return Math.max(0, volumes() - impact.get(Count.VOLUMES));
    }

    Sighting listingAtMost(@Nullable Long most) {
        return most == null || (listedVolumes != null && listedVolumes <= most)
                ? this
                : new Sighting(vitals, opinion, impact, uncounted, most, ageMs);
    }

    Sighting olderBy(long ms) {
        return new Sighting(vitals, opinion, impact, uncounted, listedVolumes, ageMs + ms);
    }

    static Sighting read(WireReader in) {
        List<Vitals> vitals = in.list(Vitals::read);
        return new Sighting(
                vitals,
                Opinion.read(in),
                Impact.read(in),
                in.list(WireReader::int32),
                in.optional(WireReader::varint),
                vitals.isEmpty() ? 0 : vitals.get(0).facts().number(Fact.SURVEY_AGE_MS, 0));
    }

    @Override
    public void write(WireWriter out) {
        var dated = new ArrayList<>(vitals);
        if (!dated.isEmpty()) {
            dated.set(0, dated.get(0).with(Fact.SURVEY_AGE_MS, ageMs));
        }
        out.list(dated).value(opinion).value(impact).list(uncounted, WireWriter::int32);
        out.optional(listedVolumes, WireWriter::varint);
    }
}
