package dev.tidepool.cli.command;

import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.ClientBuilder;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.server.ListenAddress;
import dev.tidepool.server.agent.Agent;
import dev.tidepool.server.agent.Preload;
import dev.tidepool.server.log.LogQueue;
import dev.tidepool.supervisor.Supervisor;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.system.Umask;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "agent",
        header = "Serve a storage server or a host on a local socket, in the foreground.",
        description =
                "It serves a node's HTTP and gRPC, but talks to each volume's cell itself, as the Java client does. Whoever can open the socket acts as the server, with no token. It logs to standard error, and stops on SIGTERM.",
        sortOptions = false)
public final class AgentCommand implements Callable<Integer> {
    @Option(names = "--server", paramLabel = "NAME", description = "This storage server.")
    private @Nullable String server;

    @Option(
            names = "--reader",
            description =
                    "Serve a host in place of a server: callers only read and watch, so a reader's credential is enough.")
    private boolean reader;

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description =
                    "Its own folder, where it keeps its renewed credential, and the locations of this server's volumes.")
    private Path data = Path.of("");

    @Mixin
    private final ClusterOption cluster = new ClusterOption();

    @Option(
            names = "--driver",
            paramLabel = "PROGRAM",
            description =
                    "Also serve, mirror and fail over this server's volumes, with this driver, such as drivers/qemu.py. Their blocks are kept in its own folder.")
    private @Nullable Path driver;

    @Option(
            names = "--trash-hours",
            paramLabel = "HOURS",
            description =
                    "With --driver, how long blocks stay in the trash once their volume is deleted or their copy replaced. Default: ${DEFAULT-VALUE}.")
    private int trashHours = 24;

    @Option(
            names = "--silence",
            paramLabel = "SECONDS",
            description =
                    "With --driver, take a peer's volumes over once it has been silent for this long, from 1 to 60. Any value is safe. Default: ${DEFAULT-VALUE}.")
    private double silence = 2;

    @Option(
            names = "--socket",
            paramLabel = "FILE",
            description = "In a folder to which no other user can write. Default: agent.sock in its own folder.")
    private @Nullable Path socket;

    @Option(
            names = "--socket-group",
            paramLabel = "GROUP",
            description = "Let this group use the socket. Default: only the agent's own user may.")
    private @Nullable String socketGroup;

    @ArgGroup(exclusive = false)
    private @Nullable Place place;

    @Option(
            names = "--bind",
            paramLabel = "HOST",
            description = "The local address from which it talks to the nodes. Default: any.")
    private @Nullable String bind;

    @Option(
            names = "--metrics-bind",
            paramLabel = "HOST:PORT",
            description =
                    "Also serve /metrics, /healthz and /readyz there, over TCP and with no token. Default: only on the socket.")
    private @Nullable String metricsBind;

    @Option(
            names = "--no-rehearsal",
            description =
                    "Skip the warm-up, which takes a second or two of CPU in the background. The first promote then takes some tens of milliseconds longer.")
    private boolean noRehearsal;

    static final class Place {
        @Option(
                names = "--zone",
                required = true,
                paramLabel = "ZONE",
                description = "Where this server is, so that look-ups go to near nodes first.")
        String zone = "";

        @Option(names = "--rack", required = true, paramLabel = "RACK", description = "Goes with --zone.")
        String rack = "";
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Preload.awaitForTheClient();
        if (reader ? server != null || driver != null : server == null) {
            throw new BadInputException("give --server, or else --reader and no --driver");
        }
        if (!(silence >= 1 && silence <= 60)) {
            throw new BadInputException("--silence must be from 1 to 60 seconds");
        }
        if (trashHours < 0) {
            throw new BadInputException("--trash-hours must be 0 or more");
        }
        if (driver != null && !(Files.isRegularFile(driver) && Files.isExecutable(driver))) {
            throw new BadInputException("the driver " + driver + " is no file that can be run");
        }
        try {
            Agent agent = start();
            Runnable shutDown = () -> {
                agent.close();
                LogQueue.drain();
            };
            Runtime.getRuntime().addShutdownHook(new Thread(shutDown, "shutdown"));
            if (!noRehearsal) {
                // Only now, since compiling would have delayed the start.
                agent.warmUp();
            }
            if (driver != null && server != null) {
                Umask.keepNewFilesPrivate(); // Every driver inherits it.
                var supervisor = Supervisor.start(
                        new Supervisor.Config(
                                server,
                                driver,
                                data,
                                Duration.ofHours(trashHours),
                                Duration.ofMillis(Math.round(1_000 * silence)),
                                agent.copyings,
                                ListenAddress::reachable),
                        agent.client());
                agent.closeFirst(supervisor);
                CompletableFuture.anyOf(agent.stopped(), supervisor.stopped()).join();
            }
            agent.stopped().join();
            return Exit.OK;
        } finally {
            LogQueue.drain();
        }
    }

    private Agent start() throws IOException {
        Path path = socket != null ? socket : data.resolve("agent.sock");
        String port = metricsBind;
        var config = new Agent.Config(
                server,
                cluster.path(),
                data,
                path,
                socketGroup,
                port == null ? null : BadInput.guard(() -> AddressBook.resolve(port)));
        if (!Files.exists(config.keptCredential())) {
            cluster.readEither(); // With nothing to fall back on, a bad file is bad input.
        }
        try {
            ClientBuilder options = TidepoolClient.builder()
                    .bind(bind == null ? new InetSocketAddress(0) : new InetSocketAddress(bind, 0))
                    .rehearse(false);
            if (place != null) {
                options.site(place.zone, place.rack);
            }
            return Agent.start(config, options);
        } catch (IllegalArgumentException e) {
            throw new BadInputException(String.valueOf(e.getMessage()), e);
        }
    }
}
