package dev.tidepool.cli.command.inspect;

import dev.tidepool.cell.RecordNote;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.command.volume.Answer;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.feed.FleetHistory;
import dev.tidepool.inspect.Scope;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.server.history.LogQuery;
import dev.tidepool.topology.Words;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The part of {@code history} that lists the changes of many volumes: its conditions, its lines and its summary. */
final class FleetChanges {

    private static final int LINES_AT_ONCE = 4_096;

    @Option(names = "--server", paramLabel = "NAME", description = "Only changes with a copy on it, before or after.")
    private @Nullable String server;

    @Option(names = "--rack", paramLabel = "[ZONE/]NAME", description = "The same for the servers of a rack.")
    private @Nullable String rack;

    @Option(names = "--zone", paramLabel = "NAME", description = "The same for the servers of a zone.")
    private @Nullable String zone;

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Only volumes whose names start with this.")
    private String prefix = "";

    @Option(names = "--failovers", description = "Only promotes, and unknown changes, which may hide one.")
    private boolean failovers;

    @Option(names = "--summary", description = "Print only the summary.")
    private boolean onlySummary;

    /** One change as it is printed. */
    record Line(
            String time,
            boolean timeExact,
            String volume,
            String change,
            @Nullable VolumeRecord was,
            @Nullable VolumeRecord record) {

        static Line of(FleetHistory.Change it) {
            String time = LogQuery.time(Instant.ofEpochMilli(it.timeMs()));
            return new Line(time, it.timeExact(), it.volume(), Text.word(it.kind()), it.was(), it.record());
        }

        String text() {
            return (timeExact ? "" : "by ") + time + " " + change + " " + volume
                    + (record == null ? "" : ": " + Answer.describe(record))
                    + (was == null ? "" : "; was " + Answer.describe(was));
        }
    }

    /**
     * @param deleted how many of those volumes are gone, and so no part of the fleet
     * @param oneCopy how many of those volumes have no secondary now
     * @param completeSince no change from then on is missing, apart from the last ones of the unread volumes
     */
    record Summary(
            int changes,
            int volumes,
            long deleted,
            @Nullable Long fleetVolumes,
            long oneCopy,
            boolean complete,
            String completeSince,
            List<String> unreadVolumes,
            List<String> silentNodes) {

        String text(boolean wholePeriod) {
            String share = fleetVolumes == null || fleetVolumes == 0
                    ? ""
                    : String.format(
                            Locale.ROOT,
                            ", %.2f%% of the fleet's %,d",
                            100.0 * (volumes - deleted) / fleetVolumes,
                            fleetVolumes);
            var text = new Text()
                    .line(Words.count(changes, "change") + " of " + Words.count(volumes - deleted, "volume") + share
                            + (deleted == 0 ? "" : ", and of " + Words.number(deleted) + " deleted")
                            + ". With one copy now: " + Words.number(oneCopy) + ".");
            if (!wholePeriod) {
                text.line("Changes before " + completeSince
                        + " may be missing: too many nodes are silent, have started since, or keep no older notes.");
            }
            if (!unreadVolumes.isEmpty()) {
                text.line("These volumes do not answer, and may have changed again: " + Words.some(unreadVolumes));
            }
            return (silentNodes.isEmpty() ? text : text.line("Silent nodes: " + Words.some(silentNodes))).toString();
        }
    }

    boolean hasConditions() {
        return server != null || rack != null || zone != null || !prefix.isEmpty() || failovers || onlySummary;
    }

    /** Returns the exit code. */
    int print(Lookout lookout, Instant since, Instant until, Console console) {
        BadInput.guard(() -> VolumeQuery.ALL.withPrefix(prefix));
        Predicate<FleetHistory.Change> wanted = touches(lookout, Scope.Level.SERVER, server)
                .and(touches(lookout, Scope.Level.RACK, rack))
                .and(touches(lookout, Scope.Level.ZONE, zone))
                .and(it -> !failovers || it.kind() == RecordNote.Kind.PROMOTE || it.kind() == RecordNote.Kind.UNKNOWN)
                .and(it -> it.timeMs() >= since.toEpochMilli()
                        && Instant.ofEpochMilli(it.timeMs()).isBefore(until));
        Duration age = Duration.between(since, Instant.now());
        Lookout.Past past = lookout.past(age, prefix, !failovers);
        List<FleetHistory.Change> changes =
                past.found().changes().stream().filter(wanted).toList();

        var latest = new HashMap<String, @Nullable VolumeRecord>();
        past.found().changes().forEach(it -> latest.put(it.volume(), it.latest()));
        latest.keySet()
                .retainAll(changes.stream().map(FleetHistory.Change::volume).collect(Collectors.toSet()));
        for (int from = 0; from < changes.size() && !onlySummary && !console.hasNoReader(); from += LINES_AT_ONCE) {
            List<FleetHistory.Change> part = changes.subList(from, Math.min(changes.size(), from + LINES_AT_ONCE));
            console.each(part.stream().map(Line::of).toList(), Line::text);
        }

        long missingMs = age.toMillis() - past.found().completeMs();
        var summary = new Summary(
                changes.size(),
                latest.size(),
                latest.values().stream().filter(Objects::isNull).count(),
                past.volumes(),
                latest.values().stream()
                        .filter(it -> it != null && it.secondary() == null)
                        .count(),
                missingMs == 0 && past.found().unread().isEmpty(),
                LogQuery.time(since.plusMillis(missingMs)),
                past.found().unread(),
                past.silentNodes());
        console.result(summary.text(missingMs == 0), Map.of("summary", summary));
        return summary.complete() ? Exit.OK : Exit.UNHEALTHY;
    }

    private static Predicate<FleetHistory.Change> touches(Lookout lookout, Scope.Level level, @Nullable String name) {
        if (name == null) {
            return any -> true;
        }
        Set<String> servers = lookout.serversIn(new Scope(level, name));
        return it -> Stream.of(it.was(), it.record())
                .anyMatch(record ->
                        record != null && (servers.contains(record.primary()) || servers.contains(record.secondary())));
    }
}
