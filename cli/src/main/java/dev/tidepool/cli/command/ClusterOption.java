package dev.tidepool.cli.command;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.console.Console;
import dev.tidepool.client.ClientBuilder;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.server.disk.MissingDisk;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --cluster} option. */
public final class ClusterOption {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:TIDEPOOL_CLUSTER:-${sys:user.home}/.tidepool/cluster}",
            description =
                    "The cluster file, or for a volume's commands, the agent and `backup` a credential. Default: TIDEPOOL_CLUSTER, or else ~/.tidepool/cluster.")
    private Path path = Path.of("");

    public Path path() {
        return path.toAbsolutePath();
    }

    /** Where {@code down --erase} leaves the file of that cluster, since nothing else opens its backups. */
    public Path erasedPath(long clusterId) {
        return Path.of(path() + ".erased-" + Long.toHexString(clusterId));
    }

    public boolean exists() {
        return Files.exists(path);
    }

    public ClusterFile read() {
        if (readEither() instanceof ClusterFile file) {
            return file;
        }
        throw new BadInputException(path + " is a credential, and this command needs the cluster file");
    }

    /** For a command that goes on to change the file, which is often a read-only secret in a container. */
    public ClusterFile readToChange() throws IOException {
        ClusterFile file = read();
        if (!Files.isWritable(Objects.requireNonNull(path.toRealPath().getParent()))) {
            throw new BadInputException(
                    "the folder of " + path + " is read-only; run this on a copy of the file, and then hand that out");
        }
        return file;
    }

    /** The cluster file, or a credential in its place. */
    public AccessFile readEither() {
        if (!exists()) {
            throw new BadInputException("there is no cluster file at " + path
                    + "; name one with --cluster, or start a cluster with `tidepool up`");
        }
        try {
            return AccessFile.read(path);
        } catch (IOException e) {
            throw new BadInputException("cannot read the cluster file: " + e.getMessage(), e);
        }
    }

    void write(ClusterFile file, List<String> tlsNames) throws IOException {
        Files.createDirectories(Objects.requireNonNull(path().getParent()));
        Authority.create(path(), file.clusterId(), tlsNames, null);
        file.write(path());
    }

    /** A disk that is not mounted shows no cluster, which must not pass for a first run. */
    static void requireDisksOf(Path... paths) throws IOException {
        for (Path each : paths) {
            MissingDisk.above(each).ifPresent(disk -> {
                throw new BadInputException(disk.explain());
            });
        }
    }

    /** From now on the file founds nothing. A read-only copy has to do without, and leaves that to the nodes' notes. */
    void noteFounded(Console console) {
        ClusterFile file = read();
        try {
            if (file.stage() != ClusterFile.Stage.FOUNDED) {
                file.at(ClusterFile.Stage.FOUNDED).write(path());
            }
        } catch (IOException failure) {
            console.note(
                    "cannot write " + path + ": delete its `stage` line, so that it cannot found the cluster again");
        }
    }

    public TidepoolClient client() throws IOException {
        return client(TidepoolClient.builder());
    }

    public TidepoolClient client(ClientBuilder settings) throws IOException {
        readEither(); // For its errors. The client reads the file itself, so as to follow its changes.
        return settings.rehearse(false).noDefaultLocationsFile().open(path());
    }

    public Operator operator() throws IOException {
        return new Operator(read());
    }

    /** Where {@code up} keeps its nodes, unless it is told. */
    Path nodesFolder(@Nullable Path chosen) {
        return chosen != null ? chosen : Path.of(path() + ".nodes");
    }
}
