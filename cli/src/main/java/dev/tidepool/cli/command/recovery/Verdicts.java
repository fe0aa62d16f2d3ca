package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.command.recovery.Verdict.Kind;
import dev.tidepool.topology.Names;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The verdicts of one run, as its output and exit code show them. Those that need no reason are only counted. */
final class Verdicts {
    private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
    private final Map<String, Verdict> explained = new TreeMap<>();
    private final Map<String, String> problems = new TreeMap<>();
    private final List<String> notes = new ArrayList<>();
    private long existed;

    /**
     * How a run that acted has ended.
     *
     * @param problems all that is left undone, by the volume's name or another subject
     * @param notes what else the operator must know
     */
    record Tally(long revived, long existed, long epoch, Map<String, String> problems, List<String> notes) {}

    /** One verdict in JSON. */
    record Shown(String verdict, VolumeRecord last, String reason) {}

    void add(String name, Verdict verdict) {
        counts.merge(verdict.kind(), 1L, Long::sum);
        if (!verdict.reason().isEmpty()) {
            explained.put(name, verdict);
            if (verdict.kind().isUndone()) {
                problems.put(name, verdict.reason());
            }
        }
    }

    /** For what is left undone, and is no one volume's. */
    void addProblem(String subject, String problem) {
        problems.put(subject, problem);
    }

    /** A name that was asked for is in use, by whatever volume. */
    void addExisting() {
        existed++;
    }

    void addNotes(List<String> more) {
        notes.addAll(more);
    }

    /** Also for volumes that exist, as a run that was killed may have made them and told nobody. */
    static List<String> noteOnStandIn(String name, VolumeRecord record) {
        return Names.isStandIn(record.primary())
                ? List.of("no copy: " + name + " has the stand-in " + record.primary()
                        + "; delete it before an `unbar`, unless its blocks are back")
                : List.of();
    }

    long count(Kind kind) {
        return counts.getOrDefault(kind, 0L);
    }

    boolean leaveNothingUndone() {
        return problems.isEmpty() && counts.keySet().stream().noneMatch(Kind::isUndone);
    }

    Tally tally(long epoch) {
        return new Tally(count(Kind.PROVEN) + count(Kind.OPERATORS_WORD), existed, epoch, problems, notes);
    }

    String describeTally(long epoch, String verb) {
        Tally tally = tally(epoch);
        return tally.revived + " volumes " + verb + ", in epoch " + epoch + " or above; " + tally.existed
                + " exist and were left alone\n";
    }

    String describe(String verb) {
        var text = new StringBuilder();
        problems.forEach((name, problem) -> text.append("not " + verb + ": " + name + ": " + problem + "\n"));
        explained.forEach((name, verdict) -> {
            if (!verdict.kind().isUndone()) {
                text.append(verdict.kind().label() + ": " + name + ": " + verdict.reason() + "\n");
            }
        });
        notes.forEach(note -> text.append(note + "\n"));
        return text.toString();
    }

    Map<String, Object> json() {
        var counted = new LinkedHashMap<String, Long>();
        for (Kind kind : Kind.values()) {
            counted.put(kind.label(), count(kind));
        }
        var shown = new TreeMap<String, Shown>();
        explained.forEach((name, each) -> shown.put(name, new Shown(each.kind().label(), each.last(), each.reason())));
        return Map.of("verdict_counts", counted, "verdicts", shown);
    }
}
