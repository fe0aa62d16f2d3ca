package dev.tidepool.cli.command.volume;

import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.client.KeyList;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "list-keys", header = "Show a volume's keys and their values, as they were at one moment.")
public final class ListKeysCommand extends ClusterCommand {
    @Parameters(paramLabel = "VOLUME", description = "The volume's name.")
    private String volume = "";

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Only keys that start with this.")
    private String prefix = "";

    @Override
    public Integer call() throws IOException {
        try (TidepoolClient client = cluster.client()) {
            KeyList list = BadInput.guard(() -> client.listKeys(volume, Bytes.utf8(prefix)))
                    .join();
            return Answer.of(list.reply(), List.of()).showing(list.keys()).print(console);
        }
    }
}
