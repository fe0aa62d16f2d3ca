package dev.tidepool.cli.command;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.server.log.LogQueue;
import dev.tidepool.supervisor.HostRelay;
import dev.tidepool.transport.AddressBook;
import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "connect",
        header = "On a host, keep a local port leading to a supervised volume's primary.",
        description =
                "It runs in the foreground until the volume is deleted. It takes a reader's credential, and hosts speak plain NBD to it. They can write only if the volume's key `writers` names that credential.")
public final class ConnectCommand implements Callable<Integer> {
    @Parameters(paramLabel = "VOLUME", description = "The volume's name.")
    private String volume = "";

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: ${DEFAULT-VALUE}, NBD's port.")
    private String listen = "127.0.0.1:10809";

    @Mixin
    private final ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws IOException {
        try (TidepoolClient client = cluster.client();
                var listener = ServerSocketChannel.open()) {
            new HostRelay(client, volume, listener, AddressBook.resolve(listen), HostRelay.MARKS).run();
            return Exit.OK;
        } catch (IllegalArgumentException e) {
            throw new BadInputException(String.valueOf(e.getMessage()), e);
        } finally {
            LogQueue.drain();
        }
    }
}
