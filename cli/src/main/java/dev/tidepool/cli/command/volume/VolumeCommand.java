package dev.tidepool.cli.command.volume;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.cell.LastServed;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.client.ClientBuilder;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.ClientLoop;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that asks one thing of one volume. */
abstract class VolumeCommand extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "VOLUME", description = "The volume's name.")
    String volume = "";

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to keep trying. Default: 10.")
    private double timeoutSeconds = 10;

    /** @throws IllegalArgumentException if the user's input makes no action */
    abstract Action action();

    @Override
    public Integer call() throws IOException, InterruptedException {
        AccessFile file = cluster.readEither();
        Action action = BadInput.guard(this::action);
        ClientBuilder options =
                BadInput.guard(() -> TidepoolClient.builder().rehearse(false).timeout(timeout()));
        try (TidepoolClient client = options.open(file)) {
            Reply reply = BadInput.guard(() -> ask(client, action));
            Answer answer =
                    Answer.of(reply, action instanceof Transaction transaction ? transaction.reads() : List.of());
            int exitCode = answer.print(console);
            if (reply instanceof Reply.Refused && GuardedKeys.changesSize(action) && isSupervised(readServed(client))) {
                console.note(
                        "a supervised volume's size cannot be changed once a host has opened it; copy its blocks into a new volume");
            }
            if (answer.lacksMajority()) {
                var causes = new CompletableFuture<List<String>>();
                ClientLoop loop = ClientInternals.of(client).loop();
                loop.seekObstacles(causes::complete);
                loop.await(causes).forEach(console::note);
            }
            return exitCode;
        }
    }

    Reply ask(TidepoolClient client, Action action) {
        return client.blocking().submit(volume, action);
    }

    Reply readServed(TidepoolClient client) {
        return client.blocking().get(volume, LastServed.KEY);
    }

    static boolean isSupervised(Reply served) {
        return served instanceof Reply.Ok read && LastServed.parse(read.values().get(0)) != null;
    }

    Duration timeout() {
        return Duration.ofMillis((long) (timeoutSeconds * 1000));
    }

    /** An empty value would delete the key, which nobody who leaves a shell variable unset has in mind. */
    static Bytes nonEmpty(String what, String text) {
        if (text.isEmpty()) {
            throw new IllegalArgumentException("the " + what + " is empty");
        }
        return Bytes.utf8(text);
    }
}
