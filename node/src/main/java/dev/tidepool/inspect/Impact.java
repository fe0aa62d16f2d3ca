package dev.tidepool.inspect;

import dev.tidepool.placement.Flaws.Flaw;
import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Counts of cells in one {@link Scenario}. Each cell is counted by one member, so the nodes' impacts add up. */
public final class Impact implements Writable {
    private static final int MAX_EXAMPLES = 5;
    private static final List<Flaw> FLAWS = List.of(Flaw.values());

    /** The order is part of the wire format. */
    public enum Count {
        SLACK_0,
        SLACK_1,
        SLACK_2,
        SLACK_3,
        NEEDS_PROOF,
        NEEDS_NODES,
        NEEDS_RECOVERY,
        /** Volumes that lose one of two copies, and whose cell can tell the other to carry on. */
        FAIL_OVER,
        /** The same, but the cell cannot. */
        CANNOT_FAIL_OVER,
        /** Volumes that lose every copy they have. */
        LOSE_ALL_COPIES,
        /** Volumes that lose no copy, but whose cell cannot commit. */
        LOSE_QUORUM,
        SHARDS_LOSE_QUORUM,
        VOLUMES,
        /** Cells that cannot commit even before anything is stopped. */
        STUCK_ALREADY;

        static final List<Count> BY_SLACK = List.of(SLACK_0, SLACK_1, SLACK_2, SLACK_3);
    }

    private final Map<Count, Long> counts = new EnumMap<>(Count.class);

    /** The absent members of cells that cannot commit. */
    final Set<Integer> awaited = new TreeSet<>();

    /** The members with unproven disks, of the cells that lack nothing else. */
    final Set<Integer> unproven = new TreeSet<>();

    /** The cells that are badly placed. */
    final Map<Flaw, Long> flawed = new EnumMap<>(Flaw.class);

    private final TreeSet<String> examples = new TreeSet<>();

    public long get(Count count) {
        return counts.getOrDefault(count, 0L);
    }

    void count(Count count) {
        count(count, 1);
    }

    void count(Count count, long cells) {
        counts.merge(count, cells, Long::sum);
    }

    /** A correction can outweigh what it corrects, if the cell has gone meanwhile. */
    Impact withoutDeficits() {
        counts.values().removeIf(cells -> cells <= 0);
        flawed.values().removeIf(cells -> cells <= 0);
        return this;
    }

    boolean hasCountsOf(Impact other) {
        return Stream.of(Count.values()).allMatch(count -> get(count) == other.get(count))
                && FLAWS.stream()
                        .allMatch(flaw -> flawed.getOrDefault(flaw, 0L).equals(other.flawed.getOrDefault(flaw, 0L)));
    }

    /** A few of the volumes in trouble. */
    List<String> examples() {
        return List.copyOf(examples);
    }

    /** Whether a member named a volume in trouble, while the counts show none. */
    boolean hasUncountedHarm() {
        return !examples.isEmpty() && harmedVolumes() == 0;
    }

    long harmedVolumes() {
        return get(Count.CANNOT_FAIL_OVER) + get(Count.LOSE_ALL_COPIES) + get(Count.LOSE_QUORUM);
    }

    void example(String volume) {
        examples.add(volume);
        if (examples.size() > MAX_EXAMPLES) {
            examples.pollLast();
        }
    }

    void add(Impact other) {
        other.counts.forEach((count, cells) -> counts.merge(count, cells, Long::sum));
        other.flawed.forEach((flaw, cells) -> flawed.merge(flaw, cells, Long::sum));
        awaited.addAll(other.awaited);
        unproven.addAll(other.unproven);
        other.examples.forEach(this::example);
    }

    static Impact read(WireReader in) {
        var impact = new Impact();
        for (Count count : Count.values()) {
            impact.counts.put(count, in.varint());
        }
        impact.awaited.addAll(in.list(WireReader::int32));
        impact.unproven.addAll(in.list(WireReader::int32));
        in.list(WireReader::text).forEach(impact::example);
        return impact;
    }

    @Override
    public void write(WireWriter out) {
        for (Count count : Count.values()) {
            out.varint(get(count));
        }
        out.list(awaited, WireWriter::int32).list(unproven, WireWriter::int32).list(examples, WireWriter::text);
    }

    /** They go at the very end of a message. */
    void writeFlaws(WireWriter out) {
        Fields fields = Fields.NONE;
        for (var each : flawed.entrySet()) {
            fields = fields.with(FLAWS.indexOf(each.getKey()), field -> field.varint(each.getValue()));
        }
        fields.writeTrailing(out);
    }

    Impact readFlaws(WireReader in) {
        Fields fields = Fields.readTrailing(in);
        for (Flaw flaw : FLAWS) {
            flawed.compute(flaw, (same, none) -> fields.get(FLAWS.indexOf(flaw), WireReader::varint));
        }
        return this;
    }
}
