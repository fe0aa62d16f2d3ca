package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.roster.Cordon;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "evacuate",
        header = "Have supervisors move every copy off some storage servers.",
        description =
                "Each volume keeps two copies throughout. Waits until no volume names those servers. Interrupting this does not end the evacuation; cordon or uncordon does.")
public final class EvacuateCommand extends CordonCommand {
    /** Each list has every node pass over its rows. */
    private static final long POLL_MS = 2_000;

    @Option(names = "--no-wait", description = "Start the evacuation and return.")
    private boolean noWait;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            description = "Stop waiting if no copy has left for this long. Default: ${DEFAULT-VALUE}.")
    private int patienceSeconds = 3_600;

    public EvacuateCommand() {
        super(Cordon.EVACUATED);
    }

    @Override
    String outcome() {
        return noWait ? "evacuating" : "evacuated";
    }

    @Override
    void await(Set<String> servers) throws IOException, InterruptedException {
        if (!noWait) {
            try (TidepoolClient client = cluster.client()) {
                // While one is waited for, a copy that was under way can reach another.
                for (boolean waited = true; waited; ) {
                    waited = false;
                    for (String server : servers) {
                        waited |= awaitEmpty(client, server);
                    }
                }
            }
        }
    }

    /** Returns whether it had to wait. */
    private boolean awaitEmpty(TidepoolClient client, String server) throws InterruptedException {
        List<String> before = null;
        var wait = new Wait(Duration.ofSeconds(patienceSeconds));
        while (true) {
            VolumePage page =
                    client.inventory().list(VolumeQuery.ALL.onServer(server)).join();
            while (page.volumes().isEmpty() && page.complete() && page.next() != null) {
                page = client.inventory()
                        .list(VolumeQuery.ALL.onServer(server).startingAfter(page.next()))
                        .join();
            }
            List<String> left =
                    page.volumes().stream().map(VolumePage.Volume::name).toList();
            if (left.isEmpty() && page.complete()) {
                return before != null;
            }
            String news = server
                    + (left.isEmpty() ? " may still have copies: " + page.doubt() : " still has " + Words.some(left));
            if (!left.equals(before)) {
                console.note(news);
                before = left;
                wait = new Wait(Duration.ofSeconds(patienceSeconds));
            } else if (wait.leftNs() < 0) {
                throw new CommandFailure(
                        Exit.UNKNOWN,
                        "the evacuation goes on, but " + news
                                + ". A copy moves only if its volume has a size, its primary runs, and another server of its zone can take it");
            }
            Thread.sleep(POLL_MS);
        }
    }
}
