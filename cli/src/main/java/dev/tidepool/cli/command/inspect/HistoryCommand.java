package dev.tidepool.cli.command.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.admin.VolumeHistory;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.driver.Outcome;
import dev.tidepool.server.history.ChangeLine;
import dev.tidepool.server.history.LogQuery;
import dev.tidepool.server.history.RemarkLine;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "history",
        header = "Show a volume's last changes, or with --since those of the whole fleet.",
        description = {
            "For one volume it shows the callers too, and also finds the changes of a moved cell or a deleted volume. If it finds none, it exits with 1 when there is no such volume, and with 3 when the volume cannot be read.",
            "For the fleet it ends with a summary, and exits with 5 if changes may be missing. With --json, each change is one line, and so is the summary."
        })
public final class HistoryCommand extends LogCommand {
    @Parameters(arity = "0..1", paramLabel = "VOLUME", description = "The volume's name.")
    private @Nullable String volume;

    @Mixin
    private final FleetChanges fleet = new FleetChanges();

    @Override
    public Integer call() throws IOException {
        if (volume != null && fleet.hasConditions()) {
            throw new BadInputException("--server, --rack, --zone, --prefix, --failovers and --summary take no volume");
        }
        if (volume != null) {
            return ofVolume(volume);
        }
        if (since.equals(Instant.EPOCH) || since.isAfter(Instant.now()) || limit != DEFAULT_LIMIT) {
            throw new BadInputException("name a volume, or give a past time such as `--since 10m` and no --limit");
        }
        checkInput(null);
        try (Lookout lookout = openLookout()) {
            return fleet.print(lookout, since, Objects.requireNonNullElse(until, Instant.MAX), console);
        }
    }

    private int ofVolume(String volume) throws IOException {
        checkInput(volume);
        try (Lookout lookout = openLookout()) {
            Outcome read = lookout.readAndAnnounce(volume);
            CellState current = read instanceof Outcome.Answered answered ? answered.state() : null;
            boolean gone = read.reason() == Outcome.Reason.GONE;
            List<ChangeLine> lines =
                    gather(lookout, LogQuery.Log.CHANGES, volume, LogQuery.Log.CHANGES.maxLines).stream()
                            .map(ChangeLine::parse)
                            .toList();
            List<VolumeHistory.Change> known = VolumeHistory.of(lines, current, LogQuery.time(Instant.now()));
            boolean endsInGap = !lines.isEmpty() && VolumeHistory.endsInGap(known, gone);
            List<VolumeHistory.Change> all = known.stream()
                    .filter(change -> isInPeriod(change.time(), change.timeExact()))
                    .toList();
            List<VolumeHistory.Change> changes = all.subList(Math.max(0, all.size() - limit), all.size());
            List<RemarkLine> actions = actions(lookout, volume).stream()
                    .filter(action -> action.text().endsWith(": ok"))
                    .toList();

            Text text = changes.isEmpty() ? new Text().line("No change is on record.") : text(changes);
            if (current == null) {
                text.line(
                        gone
                                ? "There is no such volume now."
                                        + (endsInGap
                                                ? " Its deletion is not on record, so its last changes may be missing."
                                                : "")
                                : "The volume cannot be read now, so later changes may be missing.");
            }
            if (!actions.isEmpty()) {
                table(text.line("\nOperators' requests that were granted:"), actions);
            }
            String now = current != null ? "exists" : gone ? "no_such_volume" : "unknown";
            print(
                    text,
                    Map.of(
                            "volume",
                            volume,
                            "now",
                            now,
                            "changes",
                            changes,
                            "ends_in_gap",
                            endsInGap || (current == null && !gone),
                            "actions",
                            actions));
            return current != null || !changes.isEmpty() ? Exit.OK : gone ? Exit.REFUSED : Exit.NOT_APPLIED;
        }
    }

    private static Text text(List<VolumeHistory.Change> changes) {
        var rows = new ArrayList<>(List.of(List.of("time", "change", "epoch", "primary", "secondary", "asked by")));
        for (VolumeHistory.Change each : changes) {
            if (each.followsGap()) {
                rows.add(List.of("(changes may be missing)", "", "", "", "", ""));
            }
            rows.add(List.of(
                    (each.timeExact() ? "" : "by ") + each.time(),
                    each.change(),
                    Long.toString(each.epoch()),
                    each.primary(),
                    Objects.toString(each.secondary(), "-"),
                    each.callers().isEmpty() ? "?" : String.join(", then ", each.callers())));
        }
        return new Text().table(rows);
    }
}
