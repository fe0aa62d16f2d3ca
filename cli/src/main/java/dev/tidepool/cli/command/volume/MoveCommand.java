package dev.tidepool.cli.command.volume;

import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.cell.LastServed;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.roster.Cordon;
import dev.tidepool.roster.ServerAddress;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "move",
        header = "Move a supervised volume's secondary to a server of any zone.",
        description =
                "The volume keeps two copies throughout. To move its primary, do a switchover first. Interrupting this does not end the move; a move to the present secondary does, and so does a failover.")
public final class MoveCommand extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "VOLUME", description = "The volume's name.")
    private String volume = "";

    @Parameters(index = "1", paramLabel = "SERVER", description = "The server that is to have the copy.")
    private String server = "";

    @Option(names = "--no-wait", description = "Start the move and return.")
    private boolean noWait;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            description = "Stop waiting after this long. Default: ${DEFAULT-VALUE}.")
    private int patienceSeconds = 86_400;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (TidepoolClient client = cluster.client()) {
            Reply reply = BadInput.guard(() -> begin(client));
            if (reply instanceof Reply.Ok begun
                    && !noWait
                    && !server.equals(begun.record().secondary())) {
                reply = await(client, begun.record());
            }
            return Answer.of(reply, List.of()).print(console);
        }
    }

    private Reply begin(TidepoolClient client) {
        Names.check("server", server);
        Reply reply = client.blocking().get(volume, LastServed.KEY);
        if (!(reply instanceof Reply.Ok read)) {
            return reply;
        }
        VolumeRecord record = read.record();
        String secondary = record.secondary();
        require(!read.values().get(0).isEmpty(), volume + " is not supervised, or no host has opened it");
        require(!server.equals(record.primary()), server + " is its primary");
        if (secondary == null) {
            throw new CommandFailure(Exit.REFUSED, volume + " has one copy. Move the second once it has been made");
        }
        if (!server.equals(secondary)) {
            requireRoomOn(client);
        }
        Bytes wish = Bytes.utf8((record.epoch() + 1) + " " + server);
        reply = client.blocking().put(volume, record.primary(), record.epoch(), GuardedKeys.MOVE_TO, wish);
        // No watch tells of a key, so the same pair gets a new epoch.
        return reply instanceof Reply.Ok
                ? client.blocking().attach(volume, record.primary(), record.epoch(), secondary)
                : reply;
    }

    private void requireRoomOn(TidepoolClient client) {
        ServerAddress found = client.storage()
                .locate(server, null)
                .join()
                .orElseThrow(() -> new CommandFailure(Exit.NOT_APPLIED, "no node has answered"));
        require(!found.address().isEmpty(), server + " is no server with a supervisor's address");
        require(found.cordon() == Cordon.NONE, server + " is cordoned");
        require(client.storage().isAdmitted(server).join().orElse(true), server + " is barred");
    }

    private Reply await(TidepoolClient client, VolumeRecord begun) throws InterruptedException {
        for (var wait = new Wait(Duration.ofSeconds(patienceSeconds)); wait.pause(); ) {
            Reply reply = client.blocking().read(volume);
            if (reply instanceof Reply.Ok read && read.record().epoch() != begun.epoch()) {
                require(read.record().hasCopyOn(server), "a new epoch has ended the move. Run this again");
                return reply;
            } else if (reply instanceof Reply.NotApplied failed && failed.reason() == Reply.Reason.NO_SUCH_VOLUME) {
                return reply;
            }
        }
        throw new CommandFailure(
                Exit.UNKNOWN,
                "the move goes on. See the log of " + begun.primary() + ", which must run release 0.9.0 or later");
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new CommandFailure(Exit.REFUSED, otherwise);
        }
    }
}
