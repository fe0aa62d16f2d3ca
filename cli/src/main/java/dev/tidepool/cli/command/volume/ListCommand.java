package dev.tidepool.cli.command.volume;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.Harvester;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.inventory.Cursor;
import dev.tidepool.inventory.ServerPage;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.topology.Words;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "list",
        header = "List volumes: all, or those that meet every condition given.",
        description = {
            "Each record is read while the command runs. With a condition the volumes come in the order of their names. With --json, each page is one line.",
            "Exits with 5 if a volume did not answer, or if one may be missing because its nodes are silent or have lost their disks."
        })
public final class ListCommand extends ClusterCommand {
    /** Of 5 to 10 s each. */
    private static final int MOST_TRIES = 12;

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Only names that start with this.")
    private String prefix = "";

    @Option(names = "--server", paramLabel = "NAME", description = "Only volumes with a copy on this storage server.")
    private @Nullable String server;

    @Option(names = "--one-copy", description = "Only volumes with no secondary.")
    private boolean oneCopy;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "Print one page of up to N volumes, at most 1000. Default: all pages.")
    private @Nullable Integer limit;

    @Option(names = "--after", paramLabel = "NEXT", description = "Go on where an earlier page ended.")
    private String after = "";

    private @Nullable String doubt;
    private boolean allRead = true;
    private long count;

    @Override
    public Integer call() throws IOException {
        VolumeQuery query = BadInput.guard(
                () -> new VolumeQuery(prefix, server, oneCopy, after, limit == null ? VolumeQuery.MAX_LIMIT : limit));
        boolean sweeps = !query.hasConditions() && cluster.readEither() instanceof ClusterFile;
        String next = after;
        try (TidepoolClient client = cluster.client()) {
            do {
                next = print(fetch(client, query.startingAfter(next)));
            } while (next != null && limit == null && !sweeps);
            if (count == 0 && server != null && doubt == null && !isKnown(client, server)) {
                throw new BadInputException("there is no storage server named " + server);
            }
        }
        // A client's pages follow each other by their cursors, which is too slow for millions.
        if (next != null && limit == null) {
            try (Operator operator = cluster.operator()) {
                new Harvester(operator, console).listFrom(Cursor.parse(next), this::print);
            }
        }
        console.note(Words.count(count, "volume")
                + (next == null || limit == null ? "" : "; for more, give " + Words.option("--after", next)));
        if (doubt != null) {
            console.note("volumes may be missing: " + doubt);
        }
        return doubt == null && allRead ? Exit.OK : Exit.UNHEALTHY;
    }

    /** Large nodes that have just started can need longer than one search lasts. */
    private VolumePage fetch(TidepoolClient client, VolumeQuery query) {
        VolumePage page = client.inventory().list(query).join();
        for (int tries = 1; tries < MOST_TRIES && VolumePage.STILL_AT_WORK.equals(page.doubt()); tries++) {
            console.note("the nodes are still searching");
            page = client.inventory().list(query).join();
        }
        return page;
    }

    /** Returns where the next page starts. */
    private @Nullable String print(VolumePage page) {
        if (page.refusal() != null) {
            throw new CommandFailure(Exit.NOT_APPLIED, page.refusal().sentence());
        }
        console.lines(page.volumes().stream().map(ListCommand::line).toList(), page);
        doubt = doubt == null ? page.doubt() : doubt;
        allRead &= page.volumes().stream().allMatch(volume -> volume.record() != null);
        count += page.volumes().size();
        return page.next();
    }

    public static String line(VolumePage.Volume volume) {
        VolumeRecord record = volume.record();
        return volume.name() + ": " + (record == null ? "no answer" : Answer.describe(record));
    }

    /** A mistyped name must not pass for a server that holds nothing. */
    private static boolean isKnown(TidepoolClient client, String name) {
        for (String start = ""; start != null; ) {
            ServerPage page = client.inventory().servers(start).join();
            if (!page.answered()
                    || page.servers().stream().anyMatch(each -> each.name().equals(name))) {
                return true;
            }
            start = page.next();
        }
        return false;
    }
}
