package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.roster.Cordon;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "evacuate",
        header = "Have supervisors move every copy off some storage servers.",
        description =
                "Each volume keeps two copies throughout. Waits until no volume names those servers, and those that lost a copy meanwhile, or before, have two again. Interrupting this does not end the evacuation; cordon or uncordon does.")
public final class EvacuateCommand extends CordonCommand {
    /** Each list has every node pass over its rows. */
    private static final long POLL_MS = 2_000;

    /** A server hears of its cordon within 5 s, and a copy that it has by then is attached within a few beats. */
    private static final Duration NOTICE = Duration.ofSeconds(7);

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
    void await(Set<String> servers, Set<String> supervised) throws IOException, InterruptedException {
        if (noWait) {
            return;
        }
        var notice = new Wait(NOTICE);
        try (TidepoolClient client = cluster.client()) {
            awaitEmpty(client, servers);
            // While one thing is waited for, a copy that was under way can reach one of them.
            do {
                TimeUnit.NANOSECONDS.sleep(notice.leftNs());
                awaitSecondCopies(client, supervised);
            } while (awaitEmpty(client, servers));
        }
    }

    /** Returns whether it had to wait. */
    private boolean awaitEmpty(TidepoolClient client, Set<String> servers) throws InterruptedException {
        boolean waited = false;
        for (String server : servers) {
            waited |= await(
                    () -> {
                        VolumePage page = firstOf(client, VolumeQuery.ALL.onServer(server));
                        List<String> left = page.volumes().stream()
                                .map(VolumePage.Volume::name)
                                .toList();
                        return !left.isEmpty()
                                ? new Left(left, server + " still has " + Words.some(left))
                                : page.complete()
                                        ? null
                                        : new Left(left, server + " may still have copies: " + page.doubt());
                    },
                    "A copy moves only if its volume has a size, its primary runs, and another server of its zone can take it");
        }
        return waited;
    }

    /**
     * No record names a server that has died, and its disk may have a volume's only other blocks. Volumes that lose a
     * copy after this list had none there.
     */
    private void awaitSecondCopies(TidepoolClient client, Set<String> supervised) throws InterruptedException {
        var single = new TreeSet<String>();
        await(
                () -> {
                    for (String after = ""; after != null; ) {
                        VolumePage page =
                                firstOf(client, VolumeQuery.ALL.withOneCopy().startingAfter(after));
                        page.volumes().stream()
                                .filter(volume -> maySupervise(supervised, volume.record()))
                                .forEach(volume -> single.add(volume.name()));
                        if (!page.complete()) {
                            return new Left(List.of(), "some volumes may have one copy: " + page.doubt());
                        }
                        after = page.next();
                    }
                    return null;
                },
                "See `tidepool status`");
        await(
                () -> {
                    single.removeIf(volume -> isSafe(client.blocking().get(volume, GuardedKeys.FIRST_EPOCH)));
                    List<String> left = List.copyOf(single);
                    return left.isEmpty() ? null : new Left(left, "there is only one copy of " + Words.some(left));
                },
                "Keep those servers' disks until each has two. Its primary's log says why it has not");
    }

    private static boolean maySupervise(Set<String> supervised, @Nullable VolumeRecord record) {
        return record == null || supervised.contains(record.primary()) || Names.isStandIn(record.primary());
    }

    /** Whether it has two copies, or no blocks. */
    private static boolean isSafe(Reply read) {
        return read instanceof Reply.Ok found
                ? found.record().secondary() != null || found.values().get(0).isEmpty()
                : read instanceof Reply.NotApplied failed && failed.reason() == Reply.Reason.NO_SUCH_VOLUME;
    }

    /** The first page that has a volume or a doubt, or else the last. */
    private static VolumePage firstOf(TidepoolClient client, VolumeQuery query) {
        VolumePage page = client.inventory().list(query).join();
        while (page.volumes().isEmpty() && page.complete() && page.next() != null) {
            page = client.inventory().list(query.startingAfter(page.next())).join();
        }
        return page;
    }

    /** Looks until nothing is left, for as long as that changes. Returns whether it had to wait. */
    private boolean await(Supplier<@Nullable Left> look, String advice) throws InterruptedException {
        List<String> before = null;
        var wait = new Wait(Duration.ofSeconds(patienceSeconds));
        for (Left left; (left = look.get()) != null; Thread.sleep(POLL_MS)) {
            if (!left.volumes().equals(before)) {
                console.note(left.news());
                before = left.volumes();
                wait = new Wait(Duration.ofSeconds(patienceSeconds));
            } else if (wait.leftNs() < 0) {
                throw new CommandFailure(Exit.UNKNOWN, "the evacuation goes on, but " + left.news() + ". " + advice);
            }
        }
        return before != null;
    }

    private record Left(List<String> volumes, String news) {}
}
