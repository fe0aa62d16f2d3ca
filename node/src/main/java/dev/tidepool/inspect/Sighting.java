package dev.tidepool.inspect;

import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * All that one survey found, by node id.
 *
 * @param vitals of the nodes that answered
 * @param uncounted nodes that answered, but then did not count their cells
 * @param listedVolumes by the catalog, or null unless a member of each shard answered
 * @param outOfReach how many of those it lists on fewer than 4 of the nodes that counted. Only a survey that needs proof
 *     asks, and it is not sent
 * @param ageMs how long before it was handed over the survey began
 */
public record Sighting(
        List<Vitals> vitals,
        Opinion opinion,
        Impact impact,
        List<Integer> uncounted,
        @Nullable Long listedVolumes,
        long outOfReach,
        long ageMs)
        implements Writable {
    private static final int MAX_LINES = 20;

    /** The examples that the nodes give of a fact with several lines, each once and in order. */
    List<String> lines(Fact fact) {
        return vitals.stream()
                .flatMap(node -> node.facts().lines(fact).stream())
                .distinct()
                .sorted()
                .limit(MAX_LINES)
                .toList();
    }

    /** Of each node, with 0 for one that has nothing to say. */
    LongStream numbers(Fact fact) {
        return vitals.stream().mapToLong(node -> node.facts().number(fact, 0));
    }

    List<Integer> nodesThat(Predicate<Vitals> say) {
        return vitals.stream().filter(say).map(Vitals::node).toList();
    }

    long fullestShardPercent() {
        return numbers(Fact.FULLEST_SHARD).reduce(0, Math::max);
    }

    StatusReport.OneCopy oneCopy() {
        return new StatusReport.OneCopy(
                numbers(Fact.ONE_COPY).sum(), numbers(Fact.ONE_COPY_SECONDS).reduce(0, Math::max));
    }

    long volumes() {
        return listedVolumes == null ? impact.get(Count.VOLUMES) : listedVolumes;
    }

    /** How many of the catalog's volumes, at least, no member counted. */
    long missedVolumes() {
        long byTotal = volumes() - impact.get(Count.VOLUMES);
        return Math.max(0, Math.max(byTotal, outOfReach - impact.get(Count.STUCK_ALREADY)));
    }

    boolean countedAll() {
        return uncounted.isEmpty() && listedVolumes != null && missedVolumes() == 0;
    }

    /** Null says that some shard gave no count, which leaves the catalog's volumes unknown. */
    Sighting withOutOfReach(@Nullable Long count) {
        return count == null
                ? new Sighting(vitals, opinion, impact, uncounted, null, 0, ageMs)
                : new Sighting(vitals, opinion, impact, uncounted, listedVolumes, count, ageMs);
    }

    Sighting listingAtMost(@Nullable Long most) {
        return most == null || (listedVolumes != null && listedVolumes <= most)
                ? this
                : new Sighting(vitals, opinion, impact, uncounted, most, outOfReach, ageMs);
    }

    Sighting olderBy(long ms) {
        return new Sighting(vitals, opinion, impact, uncounted, listedVolumes, outOfReach, ageMs + ms);
    }

    static Sighting read(WireReader in) {
        List<Vitals> vitals = in.list(Vitals::read);
        long ageMs = vitals.isEmpty() ? 0 : vitals.get(0).facts().number(Fact.SURVEY_AGE_MS, 0);
        var sighting = new Sighting(
                vitals,
                Opinion.read(in),
                Impact.read(in),
                in.list(WireReader::int32),
                in.optional(WireReader::varint),
                0,
                ageMs);
        sighting.impact.readFlaws(in);
        return sighting;
    }

    @Override
    public void write(WireWriter out) {
        var dated = new ArrayList<>(vitals);
        // Thousands of nodes' examples would not fit a message, so the first node carries those of all.
        for (Fact fact : List.of(
                Fact.OLD_CALLERS,
                Fact.ROLLBACKS,
                Fact.FAILED_DISKS,
                Fact.AWAITED_SERVERS,
                Fact.SLOW_SERVERS,
                Fact.COPYINGS)) {
            List<String> lines = lines(fact);
            if (!lines.isEmpty()) {
                dated.replaceAll(node -> node.with(fact, ""));
                dated.set(0, dated.get(0).with(fact, String.join("\n", lines)));
            }
        }
        if (!dated.isEmpty()) {
            dated.set(0, dated.get(0).with(Fact.SURVEY_AGE_MS, ageMs));
        }
        out.list(dated).value(opinion).value(impact).list(uncounted, WireWriter::int32);
        out.optional(listedVolumes, WireWriter::varint);
    }
}
