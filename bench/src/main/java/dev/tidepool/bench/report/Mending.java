package dev.tidepool.bench.report;

import dev.tidepool.csv.CsvInput;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** How far repair had got, by the census that a replay writes. A node's count is as old as its last pass over its rows. */
public final class Mending {
    private static final String TOPIC = "mending";

    private final TreeMap<Long, Census> byTimeUs = new TreeMap<>();

    private record Census(long unmended, long withoutSlack, long withoutQuorum) {}

    private Mending() {}

    public static Mending read(Path health) {
        var mending = new Mending();
        CsvInput.read(
                health, List.of("at_us", "healthy_6", "healthy_5", "healthy_4", "healthy_3_or_fewer"), mending::add);
        return mending;
    }

    private void add(CsvInput row) {
        long withoutQuorum = row.integer("healthy_3_or_fewer");
        long withoutSlack = withoutQuorum + row.integer("healthy_4");
        long unmended = withoutSlack + row.integer("healthy_5") + row.integer("healthy_6");
        byTimeUs.put(row.integer("at_us"), new Census(unmended, withoutSlack, withoutQuorum));
    }

    /** Repair is in time if no cell is short of a member when the next deaths begin. */
    public void report(long nextDeathsUs, Scorecard card) {
        Census before =
                Objects.requireNonNull(byTimeUs.floorEntry(nextDeathsUs)).getValue();
        Census last = byTimeUs.lastEntry().getValue();
        long mostWithoutSlack =
                byTimeUs.values().stream().mapToLong(Census::withoutSlack).max().orElseThrow();
        card.headline(TOPIC, "short_at_next_deaths", (double) before.unmended);
        card.headline(TOPIC, "most_without_slack", (double) mostWithoutSlack);
        card.headline(TOPIC, "short_at_end", (double) last.unmended);
        card.headline(TOPIC, "no_quorum_at_end", (double) last.withoutQuorum);
    }
}
