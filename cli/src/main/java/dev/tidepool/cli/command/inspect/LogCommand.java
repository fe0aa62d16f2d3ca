package dev.tidepool.cli.command.inspect;

import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.server.history.LogQuery;
import dev.tidepool.server.history.RemarkLine;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Words;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** A command that gathers lines from the logs of all nodes. */
abstract class LogCommand extends LookoutCommand {
    static final int DEFAULT_LIMIT = 16;
    private static final int MAX_LIMIT = 60;

    @Option(names = "--limit", paramLabel = "N", description = "Show so many, up to 60. Default: 16.")
    int limit = DEFAULT_LIMIT;

    @Option(
            names = "--since",
            converter = Time.class,
            paramLabel = "TIME",
            description = "Only from this time on, such as 2027-01-08T22:00:00Z, or 10m for ten minutes ago.")
    Instant since = Instant.EPOCH;

    @Option(names = "--until", converter = Time.class, paramLabel = "TIME", description = "Only before this time.")
    @Nullable
    Instant until;

    final Set<String> silentNodes = new TreeSet<>();

    /** Nodes compare times as text, so a year must have four digits. */
    static final class Time implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            if (text.matches("\\d{1,5}[smhd]")) {
                return Instant.now().minus(Duration.parse((text.endsWith("d") ? "P" : "PT") + text));
            }
            if (!text.matches("\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d.+")) {
                throw new TypeConversionException(
                        text + " is not a time such as 2027-01-08T22:00:00Z, or an age such as 90s, 10m, 2h or 1d");
            }
            return Instant.parse(text);
        }
    }

    void checkInput(@Nullable String volume) {
        if (limit < 1 || limit > MAX_LIMIT) {
            throw new BadInputException("--limit must be from 1 to " + MAX_LIMIT + "; --until shows earlier lines");
        }
        if (until != null && !since.isBefore(until)) {
            throw new BadInputException("--since must be before --until");
        }
        if (volume != null) {
            BadInput.guard(() -> Names.check("volume", volume));
        }
    }

    /** Whether it is known to have happened when the options say. A time that is not exact is the latest possible. */
    boolean isInPeriod(String time, boolean exact) {
        return (exact || since.equals(Instant.EPOCH))
                && (until == null || Instant.parse(time).isBefore(until));
    }

    List<String> gather(Lookout lookout, LogQuery.Log log, @Nullable String volume, int lines) {
        Lookout.Gathered found = lookout.gather(
                new LogQuery(
                        log,
                        Objects.toString(volume, ""),
                        LogQuery.time(since),
                        until == null ? "" : LogQuery.time(until),
                        lines),
                silentNodes);
        silentNodes.addAll(found.silentNodes());
        return found.lines();
    }

    /** The greatest by this order, that one first. Each comes once, as its latest line tells it. */
    List<RemarkLine> remarks(Lookout lookout, LogQuery.Log log, @Nullable String volume, Comparator<RemarkLine> order) {
        var byId = new HashMap<String, RemarkLine>();
        for (String text : gather(lookout, log, volume, 2 * limit)) {
            RemarkLine line = RemarkLine.parse(text);
            byId.merge(line.id(), line, RemarkLine::mergedWith);
        }
        return byId.values().stream().sorted(order.reversed()).limit(limit).toList();
    }

    /** The last ones, the oldest first. */
    List<RemarkLine> actions(Lookout lookout, @Nullable String volume) {
        Comparator<RemarkLine> byTime = Comparator.comparing(RemarkLine::time);
        return remarks(lookout, LogQuery.Log.ACTIONS, volume, byTime).stream()
                .sorted(byTime)
                .toList();
    }

    static Text table(Text text, List<RemarkLine> actions) {
        var rows = new ArrayList<>(List.of(List.of("time", "caller", "action")));
        actions.forEach(each -> rows.add(List.of(each.time(), each.caller(), each.text())));
        return text.table(rows);
    }

    void print(Text text, Map<String, Object> fields) {
        if (!silentNodes.isEmpty()) {
            text.line("\nLines may be missing, since these nodes gave none: " + Words.some(List.copyOf(silentNodes)));
        }
        var all = new TreeMap<>(fields);
        all.put("silent_nodes", silentNodes);
        console.result(text.toString(), all);
    }
}
