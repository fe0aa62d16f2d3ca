package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.command.volume.ListCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.ClientLoop;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.rpc.Denial;
import dev.tidepool.topology.Names;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** A command that changes what one storage server may do. */
public abstract class ServerCommand extends ClusterCommand {
    /** Each step has a limit of its own, and a server with many volumes takes many steps. */
    private static final Duration TIMEOUT = Duration.ofHours(1);

    private static final long MOST_EXAMPLES = 10;

    @Parameters(paramLabel = "SERVER", description = "The storage server's name.")
    private String server = "";

    abstract Inventory.Change change();

    @Override
    public Integer call() throws IOException {
        ClusterFile file = cluster.read(); // No credential allows this.
        BadInput.guard(() -> Names.check("server", server));
        try (ClientLoop loop = ClientLoop.open(file)) {
            ServerChange change = make(loop);
            if (change.status() == ServerChange.Status.NO_SUCH_SERVER) {
                throw new BadInputException(change.message());
            }
            console.lines(
                    Stream.concat(
                                    Stream.of(change.message()),
                                    change.remaining().stream()
                                            .limit(this instanceof Remove ? MOST_EXAMPLES : Long.MAX_VALUE)
                                            .map(ListCommand::line))
                            .toList(),
                    change);
            return switch (change.status()) {
                case OK -> Exit.OK;
                case IN_USE, NO_SUCH_SERVER -> Exit.REFUSED;
                case FORBIDDEN -> Exit.NOT_APPLIED;
                case UNKNOWN -> Exit.UNKNOWN;
            };
        }
    }

    /** It asks no node to do the work, so that it needs only a majority of each cell in its own reach. */
    private ServerChange make(ClientLoop loop) {
        var ended = new CompletableFuture<ServerChange>();
        loop.eventLoop().execute(() -> {
            long startNs = loop.eventLoop().nowNs();
            loop.newInventory(loop.rpc(), DirectInventory::new)
                    .make(change(), server, null, () -> true, TIMEOUT.toNanos(), change -> {
                        Denial refusal = loop.rpc().refusals().since(startNs);
                        ended.complete(refusal == null ? change : change.explainedBy(refusal));
                    });
        });
        return loop.await(ended);
    }

    @Command(
            name = "bar",
            header = "Keep a storage server that has lost its data from promoting.",
            description = {
                "Each of its volumes is handed to the other copy, in the next epoch, and it is granted nothing until `unbar`.",
                "A volume with no other copy names barred:SERVER until then. Those are listed, and the exit code is 1.",
                "It is safe to run again, and exits with 4 if it must be, as while many nodes are silent."
            })
    public static final class Bar extends ServerCommand {
        @Override
        Inventory.Change change() {
            return Inventory.Change.BAR;
        }
    }

    @Command(
            name = "unbar",
            header = "Let a barred storage server take new copies, and give it back the volumes that had no other.")
    public static final class Unbar extends ServerCommand {
        @Override
        Inventory.Change change() {
            return Inventory.Change.UNBAR;
        }
    }

    @Command(
            name = "remove-server",
            header = "Forget a storage server that no volume names, and revoke it.",
            description = {
                "If it is refused, it shows ten of those volumes, and `list --server` all.",
                "A volume that gets a copy there meanwhile is handed over as by `bar`, and the exit code is then 1.",
                "It is safe to run again, and exits with 4 if it must be, as while many nodes are silent."
            })
    public static final class Remove extends ServerCommand {
        @Override
        Inventory.Change change() {
            return Inventory.Change.REMOVE;
        }
    }
}
