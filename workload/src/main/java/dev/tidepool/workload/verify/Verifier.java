package dev.tidepool.workload.verify;

import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Outcome;
import dev.tidepool.workload.format.Workload;
import dev.tidepool.workload.verify.Finding.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Judges histories, volumes in parallel. No findings means that every promise was kept.
 *
 * @param clockErrorUs 0 for one clock; for a history merged from several machines, how far any of their clocks may have
 *     been from the true time
 * @param searchBudget how much wasted work the search for one key or name may do, which also bounds its memory in ints
 */
public record Verifier(long clockErrorUs, long searchBudget) {
    public static final long DEFAULT_SEARCH_BUDGET = 50_000_000;
    public static final Verifier ONE_CLOCK = new Verifier(0, DEFAULT_SEARCH_BUDGET);

    /** How many surrounding rows a finding shows. */
    static final int MAX_EVIDENCE = 8;

    private interface Check {
        void run(String volume, List<Entry> entries) throws Refutation;
    }

    /** Judges rows held in memory, giving them the line numbers that they would have in a file. */
    public List<Finding> verify(Workload workload, List<HistoryRow> rows) {
        return verifyEntries(workload, numbered(rows));
    }

    /** Judges the answers alone, for a history that was not made from events. */
    public List<Finding> verifyAnswers(Volumes volumes, List<HistoryRow> rows) {
        return answerFindings(volumes, byVolume(numbered(rows)));
    }

    List<Finding> verifyEntries(Workload workload, List<Entry> entries) {
        Map<String, List<Entry>> byVolume = byVolume(entries);
        List<Finding> findings = new ArrayList<>(answerFindings(workload.volumes(), byVolume));
        Map<String, List<Operation>> events =
                workload.operations().stream().collect(Collectors.groupingBy(Operation::volume));
        long dueOffsetUs = dueOffsetUs(events, byVolume);
        events.keySet().forEach(volume -> byVolume.putIfAbsent(volume, List.of()));
        findings.addAll(findings(
                byVolume,
                (volume, rows) ->
                        EventMatch.check(events.getOrDefault(volume, List.of()), rows, dueOffsetUs, clockErrorUs)));
        return findings;
    }

    List<Finding> answerFindings(Volumes volumes, Map<String, List<Entry>> byVolume) {
        return findings(byVolume, (volume, entries) -> checkAnswers(volumes, volume, entries));
    }

    private List<Entry> numbered(List<HistoryRow> rows) {
        List<Entry> entries = new ArrayList<>(rows.size());
        rows.forEach(row -> entries.add(new Entry(row, entries.size() + 2L, clockErrorUs)));
        return entries;
    }

    static Map<String, List<Entry>> byVolume(List<Entry> entries) {
        return entries.stream()
                .collect(Collectors.groupingBy(entry -> entry.row().volume(), HashMap::new, Collectors.toList()));
    }

    /** The constant between at_ms and due_us, as most volumes have it, so that one bad row is blamed and not all others. */
    private static long dueOffsetUs(Map<String, List<Operation>> events, Map<String, List<Entry>> byVolume) {
        long[] offsets = byVolume.entrySet().stream()
                .flatMapToLong(volume -> events.getOrDefault(volume.getKey(), List.of()).stream()
                        .limit(1)
                        .mapToLong(first -> firstDueUs(volume.getValue()) - first.atUs()))
                .sorted()
                .toArray();
        return offsets.length == 0 ? 0 : offsets[offsets.length / 2];
    }

    private static long firstDueUs(List<Entry> entries) {
        return entries.stream().mapToLong(entry -> entry.row().dueUs()).min().orElseThrow();
    }

    private static List<Finding> findings(Map<String, List<Entry>> byVolume, Check check) {
        return byVolume.entrySet().parallelStream()
                .<Finding>mapMulti((volume, found) -> {
                    try {
                        check.run(volume.getKey(), volume.getValue());
                    } catch (Refutation refutation) {
                        found.accept(refutation.about(volume.getKey()));
                    }
                })
                .sorted(Comparator.comparing(Finding::kind).thenComparing(Finding::volume))
                .toList();
    }

    private void checkAnswers(Volumes volumes, String volume, List<Entry> entries) throws Refutation {
        int index = volumes.indexOf(volume);
        VolumeRecord initial =
                index == Volumes.NONE ? null : new VolumeRecord(1, volumes.primary(index), volumes.secondary(index));
        for (Entry entry : entries) {
            checkWellFormed(entry);
        }
        if (entries.stream().anyMatch(entry -> entry.row().op().changesExistence())) {
            NameSearch.check(initial, entries, searchBudget);
        } else if (initial != null) {
            checkLastingVolume(initial, entries);
        } else {
            throw new Refutation(Kind.NOT_THE_WORKLOAD, "it is not in " + Workload.VOLUMES_FILE, entries.get(0));
        }
    }

    private void checkLastingVolume(VolumeRecord initial, List<Entry> entries) throws Refutation {
        Map<String, List<Entry>> byKey = entries.stream()
                .filter(entry -> entry.row().op().usesKey())
                .collect(Collectors.groupingBy(entry -> entry.row().key(), TreeMap::new, Collectors.toList()));
        Epochs epochs = Epochs.check(initial, entries);
        Refutation reason = null;
        for (Map<Long, String> unseenPrimaries : epochs.findChains()) {
            try {
                for (List<Entry> ofKey : byKey.values()) {
                    KeyHistory.check(ofKey, epochs, unseenPrimaries, searchBudget);
                }
                return;
            } catch (Refutation refutation) {
                reason = reason == null || refutation.isUndecided() ? refutation : reason;
            }
        }
        throw Objects.requireNonNull(reason);
    }

    private static void checkWellFormed(Entry entry) throws Refutation {
        HistoryRow row = entry.row();
        if (row.endUs() < row.startUs()) {
            throw new Refutation(Kind.NOT_THE_WORKLOAD, "an operation ended before it started", entry);
        }
        if (row.op().usesEpoch() && row.epoch() == Operation.NO_EPOCH && row.outcome() != Outcome.FAILED) {
            throw new Refutation(Kind.NOT_THE_WORKLOAD, "a row lacks the epoch that was sent", entry);
        }
        if (row.op().writesKey() && row.value().isEmpty()) {
            throw new Refutation(Kind.NOT_THE_WORKLOAD, "a row writes an empty value", entry);
        }
    }
}
