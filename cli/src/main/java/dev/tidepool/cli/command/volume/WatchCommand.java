package dev.tidepool.cli.command.volume;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.client.VolumeWatch;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Words;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "watch",
        header = "Print a volume's record, and then each new one as it is granted.",
        description =
                "Epochs only rise, and may be skipped. It runs until it is stopped or its reader has gone, says on standard error while it cannot hear, and exits with 3 when there is no such volume.")
public final class WatchCommand extends ClusterCommand {
    @Parameters(paramLabel = "VOLUME", description = "The volume's name.")
    private String volume = "";

    @Option(
            names = "--epoch",
            paramLabel = "N",
            description =
                    "Wait for an epoch above N, print only that record, and exit. Exits with 3 if the volume that had epoch N was deleted.")
    private @Nullable Long epoch;

    @Option(
            names = "--keys",
            paramLabel = "PREFIX",
            description =
                    "Print the keys that start with this in place of records, whenever they change. '' gives all.")
    private @Nullable String keyPrefix;

    @Override
    public Integer call() throws IOException {
        BadInput.guard(() -> Names.check("volume", volume));
        if (epoch != null && keyPrefix != null) {
            throw new BadInputException("give --epoch or --keys, not both");
        }
        var exit = new CompletableFuture<Integer>();
        try (TidepoolClient client = cluster.client()) {
            // A watch waits for ever, which at the start would hide a wrong cluster file or a dead cluster.
            Reply first = client.blocking().read(volume);
            if (!(first instanceof Reply.Answered)) {
                return Answer.of(first, List.of()).print(console);
            }
            var printer = new VolumeWatch.KeysListener() {
                @Override
                public void keysChanged(SortedMap<Bytes, Bytes> keys) {
                    new Answer(Answer.Ending.OK, null, null, Map.of())
                            .showing(keys)
                            .print(console);
                    if (console.hasNoReader()) {
                        exit.complete(Exit.OK);
                    }
                }

                @Override
                public void changed(VolumeRecord record) {
                    if (!exit.isDone() && keyPrefix == null && (epoch == null || record.epoch() > epoch)) {
                        console.result(Answer.describe(record), record);
                        if (epoch != null || console.hasNoReader()) {
                            exit.complete(Exit.OK);
                        }
                    }
                }

                @Override
                public void cannotHear(Reply.Reason why) {
                    console.note("cannot hear the volume's cell (" + Words.of(why) + "), and goes on trying");
                }

                @Override
                public void hearsAgain() {
                    console.note("hears the volume's cell again");
                }

                @Override
                public void deleted() {
                    console.note("the volume was deleted");
                    exit.complete(Exit.NOT_APPLIED);
                }
            };
            if (keyPrefix == null) {
                ClientInternals.watch(client, volume, epoch == null ? 0 : epoch, printer);
            } else {
                client.watchKeys(volume, Bytes.utf8(keyPrefix), printer);
            }
            return ClientInternals.of(client).loop().await(exit);
        }
    }
}
