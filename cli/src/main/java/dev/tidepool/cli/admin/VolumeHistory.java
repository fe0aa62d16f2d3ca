package dev.tidepool.cli.admin;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.server.history.ChangeLine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes one account of a volume from the lines of many nodes. Only a decided line makes a change; votes date it. */
public final class VolumeHistory {
    private static final String UNKNOWN = "unknown";

    private VolumeHistory() {}

    /**
     * A committed change, with the record after it.
     *
     * @param time of the first vote that is known; or, unless {@code timeExact}, a time by which it had been made
     * @param callers all who asked for votes on just this change, the earliest first. A later one may only have finished it
     * @param followsGap whether changes just before it are, or may be, missing
     */
    public record Change(
            String time,
            boolean timeExact,
            String change,
            long epoch,
            String primary,
            @Nullable String secondary,
            List<String> callers,
            boolean followsGap) {}

    /** The oldest first. {@code current} is what a read has just shown, which members may not have learned yet. */
    public static List<Change> of(List<ChangeLine> logged, @Nullable CellState current, String now) {
        var lines = new ArrayList<>(logged);
        if (current != null) {
            VolumeRecord record = current.record();
            lines.add(new ChangeLine(
                    now,
                    current.name(),
                    true,
                    UNKNOWN,
                    record.epoch(),
                    record.primary(),
                    Objects.toString(record.secondary(), ""),
                    current.cell(),
                    current.slot(),
                    ""));
        }
        lines.sort(Comparator.comparingLong(ChangeLine::epoch)
                .thenComparingLong(ChangeLine::slot)
                .thenComparing(ChangeLine::time));
        // A creation that lost its name has a cell too, but no request ever finds that.
        Set<Long> named = lines.stream()
                .filter(line -> !line.change().equals("create"))
                .map(ChangeLine::cell)
                .collect(Collectors.toSet());
        Map<List<?>, List<ChangeLine>> byChange = lines.stream()
                .filter(line -> line.decided() && named.contains(line.cell()))
                .collect(Collectors.groupingBy(
                        line -> List.of(line.cell(), line.epoch(), deletes(line)),
                        LinkedHashMap::new,
                        Collectors.toList()));
        var changes = new ArrayList<Change>();
        ChangeLine before = null;
        for (List<ChangeLine> same : byChange.values()) {
            ChangeLine first = same.get(0);
            changes.add(change(
                    before,
                    same,
                    lines.stream().filter(line -> isVoteFor(first, line)).toList()));
            before = first;
        }
        return changes;
    }

    /** Whether changes may be missing after these, which are all that are known. A forced deletion logs none. */
    public static boolean endsInGap(List<Change> changes, boolean gone) {
        return gone
                && (changes.isEmpty()
                        || !changes.get(changes.size() - 1).change().equals("delete"));
    }

    private static Change change(@Nullable ChangeLine before, List<ChangeLine> decided, List<ChangeLine> votes) {
        ChangeLine first = decided.get(0);
        long epochs = before != null && before.cell() == first.cell() ? first.epoch() - before.epoch() : -1;
        // A vote for an attach may be half of a switchover, unless the epoch before it stood by itself.
        String kind = Stream.concat(
                        decided.stream(),
                        votes.stream()
                                .filter(vote -> epochs == 1 || vote.secondary().isEmpty()))
                .map(ChangeLine::change)
                .filter(each -> !each.equals(UNKNOWN))
                .findFirst()
                .orElse(UNKNOWN);
        boolean begins = kind.equals("create");
        boolean unbroken = switch (kind) {
            // A name's next volume begins two epochs above its last.
            case "create" ->
                before == null ? first.epoch() == 1 : deletes(before) && first.epoch() == before.epoch() + 2;
            case "delete" -> epochs == 0;
            case "switchover" -> epochs == 2;
            default -> epochs == 1;
        };
        return new Change(
                (votes.isEmpty() ? first : votes.get(0)).time(),
                begins ? !first.caller().isEmpty() : !votes.isEmpty(),
                begins && !unbroken && (before == null || !deletes(before)) ? "new cell" : kind,
                first.epoch(),
                first.primary(),
                first.secondary().isEmpty() ? null : first.secondary(),
                // Later lines of a creation may be those of members that repair has filled.
                (begins ? Stream.of(first) : votes.stream())
                        .map(ChangeLine::caller)
                        .filter(name -> !name.isEmpty())
                        .distinct()
                        .toList(),
                !unbroken);
    }

    private static boolean isVoteFor(ChangeLine decided, ChangeLine line) {
        boolean sameRecord = line.epoch() == decided.epoch()
                && line.primary().equals(decided.primary())
                && line.secondary().equals(decided.secondary());
        return !line.decided()
                && line.cell() == decided.cell()
                && line.slot() == decided.slot()
                && (deletes(decided) ? deletes(line) : sameRecord);
    }

    private static boolean deletes(ChangeLine line) {
        return line.change().equals("delete");
    }
}
