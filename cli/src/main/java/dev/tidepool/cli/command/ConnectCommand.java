package dev.tidepool.cli.command;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.server.log.LogQueue;
import dev.tidepool.supervisor.Attachments;
import dev.tidepool.supervisor.Doorway;
import dev.tidepool.supervisor.Host;
import dev.tidepool.supervisor.HostRelay;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "connect",
        header = "On a host, keep a local port leading to a supervised volume's primary.",
        customSynopsis = {
            "tidepool connect [OPTIONS] VOLUME",
            "   or: tidepool connect [OPTIONS] --serve DIR",
            "   or: tidepool connect [OPTIONS] VOLUME --attach DIR",
            "   or: tidepool connect VOLUME --detach DIR",
            "   or: tidepool connect --list DIR"
        },
        description =
                "It runs in the foreground until the volume is deleted, or with --serve for all the volumes of a host. It takes a reader's credential, which the volume's key `writers` or `readers` must name. Guests speak plain NBD to it, and keep their connections through a failover.")
public final class ConnectCommand implements Callable<Integer> {
    @Parameters(paramLabel = "VOLUME", arity = "0..1", description = "The volume's name.")
    private @Nullable String volume;

    @ArgGroup
    private Shared shared = new Shared();

    private static final class Shared {
        @Option(
                names = "--serve",
                paramLabel = "DIR",
                description =
                        "Be the host's one process for all volumes. It keeps their list and its socket in this folder.")
        @Nullable
        Path serve;

        @Option(
                names = "--attach",
                paramLabel = "DIR",
                description = "Have that folder's process take the volume, with --listen and --user.")
        @Nullable
        Path attach;

        @Option(
                names = "--detach",
                paramLabel = "DIR",
                description = "Have it give the volume up. No guest may be connected.")
        @Nullable
        Path detach;

        @Option(
                names = "--list",
                paramLabel = "DIR",
                description = "Print its volumes, their addresses and their guests.")
        @Nullable
        Path list;
    }

    @Spec
    private CommandSpec spec = CommandSpec.create();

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
        if ((volume == null) != (shared.serve != null || shared.list != null)) {
            throw new BadInputException("give a VOLUME, or else --serve or --list");
        }
        if (shared.attach == null
                && (shared.detach != null || volume == null)
                && (spec.commandLine().getParseResult().hasMatchedOption("--listen") || !users.isEmpty())) {
            throw new BadInputException("--listen and --user belong to one volume, so give them with --attach");
        }
        try {
            if (shared.attach != null && volume != null) {
                var wanted = new Attachments.Attachment(volume, listen, users);
                Attachments.ask(shared.attach, new Attachments.Command(wanted, null));
            } else if (shared.detach != null) {
                Attachments.ask(shared.detach, new Attachments.Command(null, volume));
            } else if (shared.list != null) {
                Attachments.ask(shared.list, new Attachments.Command(null, null))
                        .forEach(this::print);
            } else {
                relay();
            }
            return Exit.OK;
        } catch (IllegalArgumentException e) {
            throw new BadInputException(String.valueOf(e.getMessage()), e);
        } finally {
            LogQueue.drain();
        }
    }

    private void relay() throws IOException {
        try (TidepoolClient client = cluster.client();
                var host = new Host(client, Host.MARKS)) {
            if (shared.serve != null) {
                try (var all = new Attachments(host, shared.serve)) {
                    all.run();
                }
            } else if (volume != null) {
                try (var doorway = new Doorway(Doorway.addressOf(listen), users)) {
                    new HostRelay(host, volume, doorway).run();
                }
            }
        }
    }

    private void print(Attachments.Row row) {
        String state = row.trouble().isEmpty() ? "guests: " + row.guests() : "closed: " + row.trouble();
        spec.commandLine()
                .getOut()
                .println(String.join(
                        "\t", row.attachment().volume(), row.attachment().listen(), state));
    }
}
