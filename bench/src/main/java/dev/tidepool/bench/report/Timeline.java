package dev.tidepool.bench.report;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.report.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The wait through one storm, for the promotes that fell due in each quarter of a second.
 *
 * @param p50Ms 0 where none fell due
 */
public record Timeline(String label, List<Double> p50Ms, List<Double> p99Ms) {
    static final int BUCKET_MS = 250;

    private static final String HEADER = "series,percentile,wait in ms for each " + BUCKET_MS + " ms";

    static Timeline of(String label, List<HistoryRow> promotes) {
        long firstUs = promotes.stream().mapToLong(HistoryRow::dueUs).min().orElse(0);
        TreeMap<Long, List<HistoryRow>> byBucket = promotes.stream()
                .collect(Collectors.groupingBy(
                        row -> (row.dueUs() - firstUs) / (BUCKET_MS * 1000), TreeMap::new, Collectors.toList()));
        List<Waits> buckets = new ArrayList<>();
        for (long bucket = 0; byBucket.ceilingKey(bucket) != null; bucket++) {
            buckets.add(new Waits(byBucket.getOrDefault(bucket, List.of())));
        }
        return new Timeline(
                label,
                buckets.stream().map(waits -> Scorecard.millis(waits, 50)).toList(),
                buckets.stream().map(waits -> Scorecard.millis(waits, 99)).toList());
    }

    /** The run in the middle by its worst quarter second, or the worse of two in the middle. */
    static Timeline median(List<Timeline> runs) {
        return runs.stream()
                .sorted(Comparator.comparingDouble(run -> run.p99Ms.stream().reduce(0.0, Math::max)))
                .toList()
                .get(runs.size() / 2);
    }

    static void write(Path file, List<Timeline> timelines) throws IOException {
        var lines = new ArrayList<>(List.of(HEADER));
        for (Timeline timeline : timelines) {
            lines.add(timeline.label + ",50," + joined(timeline.p50Ms));
            lines.add(timeline.label + ",99," + joined(timeline.p99Ms));
        }
        Files.write(file, lines);
    }

    public static List<Timeline> read(Path file) throws IOException {
        List<String[]> rows = Files.readAllLines(file).stream()
                .filter(line -> !line.isBlank() && !line.equals(HEADER))
                .map(line -> line.split(",", 3))
                .toList();
        if (rows.isEmpty() || rows.size() % 2 != 0 || rows.stream().anyMatch(row -> row.length < 3)) {
            throw new BadInputException(file + " must have two rows of series,percentile,waits for each series");
        }
        return IntStream.range(0, rows.size() / 2)
                .mapToObj(pair -> new Timeline(
                        rows.get(2 * pair)[0], parsed(rows.get(2 * pair)[2]), parsed(rows.get(2 * pair + 1)[2])))
                .toList();
    }

    private static String joined(List<Double> waitsMs) {
        return waitsMs.stream().map(wait -> Figure.format(wait, 2)).collect(Collectors.joining(" "));
    }

    private static List<Double> parsed(String waitsMs) {
        return Stream.of(waitsMs.strip().split(" "))
                .map(wait -> wait.equals("inf") ? Double.POSITIVE_INFINITY : Double.parseDouble(wait))
                .toList();
    }
}
