package dev.tidepool.cli.command.volume;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.feed.Feed;
import dev.tidepool.feed.FeedPage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "changes",
        header = "Print each record that changes from now on, in the whole fleet.",
        description =
                "Each line starts with changed, gone, current, behind or gap. After a gap, which is also the first line, list the volumes. With --json, each page is one line. It runs until it is stopped or its reader has gone.")
public final class ChangesCommand extends ClusterCommand {

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Only names that start with this.")
    private String prefix = "";

    @Option(
            names = "--bookmark",
            paramLabel = "FILE",
            description = "Go on from the place in this file, if it exists, and save the place after each page.")
    private @Nullable Path bookmark;

    @Override
    public Integer call() throws IOException {
        BadInput.guard(() -> VolumeQuery.ALL.withPrefix(prefix));
        String first = bookmark == null ? "" : placeIn(bookmark);
        try (TidepoolClient client = cluster.client()) {
            CompletableFuture<FeedPage> coming = client.inventory().changes(prefix, first);
            Boolean wasCurrent = null;
            while (true) {
                FeedPage page = coming.join();
                if (page.refusal() != null) {
                    throw new CommandFailure(Exit.NOT_APPLIED, page.refusal().sentence());
                }
                coming = client.inventory().changes(prefix, page.next());
                var lines = new ArrayList<String>(page.gap() ? List.of("gap") : List.of());
                page.changes().forEach(change -> lines.add(line(change)));
                if (!Objects.equals(wasCurrent, page.current())) {
                    lines.add(page.current() ? "current" : "behind");
                }
                wasCurrent = page.current();
                console.lines(lines, Map.of("changes", page.changes(), "current", page.current(), "gap", page.gap()));
                if (console.hasNoReader()) {
                    return Exit.OK;
                }
                if (bookmark != null) {
                    PrivateFile.replace(bookmark, page.next().getBytes(StandardCharsets.ISO_8859_1));
                }
            }
        }
    }

    private String placeIn(Path file) throws IOException {
        if (!Files.isDirectory(Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file))) {
            throw new BadInputException("the folder of " + file + " does not exist");
        }
        String place = Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
        try {
            Feed.check(prefix, place);
        } catch (IllegalArgumentException unfit) {
            throw new BadInputException(
                    file + " is no bookmark of a feed with this prefix, and is left as it is", unfit);
        }
        return place;
    }

    private static String line(FeedPage.Change change) {
        VolumeRecord record = change.record();
        return record == null
                ? "gone " + change.volume()
                : "changed " + change.volume() + ": " + Answer.describe(record);
    }
}
