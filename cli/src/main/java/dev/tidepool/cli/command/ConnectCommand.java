package dev.tidepool.cli.command;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.server.log.LogQueue;
import dev.tidepool.supervisor.Doorway;
import dev.tidepool.supervisor.HostRelay;
import dev.tidepool.transport.AddressBook;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "connect",
        header = "On a host, keep a local port leading to a supervised volume's primary.",
        description =
                "It runs in the foreground until the volume is deleted. It takes a reader's credential, which the volume's key `writers` or `readers` must name. Guests speak plain NBD to it, and keep their connections through a failover.")
public final class ConnectCommand implements Callable<Integer> {
    @Parameters(paramLabel = "VOLUME", description = "The volume's name.")
    private String volume = "";

    @Option(
            names = "--listen",
            paramLabel = "ADDRESS",
            description = "HOST:PORT, or the absolute path of a Unix socket. Default: ${DEFAULT-VALUE}, NBD's port.")
    private String listen = "127.0.0.1:10809";

    @Option(
            names = "--user",
            paramLabel = "USER",
            description =
                    "Also let this user's guests in, such as libvirt-qemu. '*' lets in whoever reaches the address. Default: only root and the user that runs this.")
    private List<String> users = List.of();

    @Mixin
    private final ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws IOException {
        try (TidepoolClient client = cluster.client();
                var doorway = new Doorway(
                        listen.startsWith("/") ? UnixDomainSocketAddress.of(listen) : AddressBook.resolve(listen),
                        users)) {
            new HostRelay(client, volume, doorway, HostRelay.MARKS).run();
            return Exit.OK;
        } catch (IllegalArgumentException e) {
            throw new BadInputException(String.valueOf(e.getMessage()), e);
        } finally {
            LogQueue.drain();
        }
    }
}
