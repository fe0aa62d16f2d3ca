package dev.tidepool.cli.command.volume;

import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.TidepoolClient;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "address",
        header = "Show the address of a storage server, such as a volume's primary.",
        description = "A reader's credential is enough. It exits with 3 if there is none, or no node answers.")
public final class AddressCommand extends ClusterCommand {
    @Parameters(paramLabel = "SERVER", description = "The storage server.")
    private String server = "";

    @Override
    public Integer call() throws IOException {
        try (TidepoolClient client = cluster.client()) {
            Optional<String> address =
                    BadInput.guard(() -> client.inventory().address(server)).join();
            if (address.isEmpty() || address.get().isEmpty()) {
                console.note(
                        address.isEmpty()
                                ? "no node answered, or the credential is refused"
                                : "no server of that name has an address; `add-servers` gives one");
                return Exit.NOT_APPLIED;
            }
            console.result(address.get(), Map.of("address", address.get()));
            return Exit.OK;
        }
    }
}
