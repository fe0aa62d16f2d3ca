package dev.tidepool.cli.command.volume;

import dev.tidepool.cell.Action;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.supervisor.Declaration;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trust-copy",
        header = "Give a supervised volume to a copy that is not known to be whole.",
        description =
                "The server becomes the primary, and serves the blocks that it has. They then replace every other copy, so writes that they lack are lost.")
public final class TrustCopyCommand extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "VOLUME", description = "The volume's name.")
    private String volume = "";

    @Parameters(index = "1", paramLabel = "SERVER", description = "The server that has the best surviving copy.")
    private String server = "";

    @Option(names = "--accept-loss", required = true, description = "Give up the writes that this copy lacks.")
    @SuppressWarnings("UnusedVariable")
    private boolean acceptLoss;

    @Option(
            names = "--empty",
            description =
                    "No host ever wrote to this restored volume, so a server with no blocks starts it with zeros. This is final.")
    private boolean empty;

    @Override
    public Integer call() throws IOException {
        try (TidepoolClient client = TidepoolClient.builder().rehearse(false).open(cluster.readEither())) {
            Reply reply = BadInput.guard(() -> Declaration.trust(server, empty, action -> ask(client, action)));
            return Answer.of(reply, List.of()).print(console);
        }
    }

    private Reply ask(TidepoolClient client, Action action) {
        var reply = new CompletableFuture<Reply>();
        ClientInternals.submit(
                client, volume, new Request(action, Priority.CLIENT, Timeouts.PATIENT_NS), reply::complete);
        return reply.join();
    }
}
