package dev.tidepool.cli.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Transaction;
import dev.tidepool.cli.Tidepool;
import dev.tidepool.cli.admin.Founding;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.admin.VolumeMaker;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Vote;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Priority;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes a sample of everything that this version stores, as a zip file for {@link StoredDataTest}. Add one for each
 * release, and never replace an old one. It runs only when asked for by name; see docs/testing.md.
 */
final class WriteSample {
    static final long TIMEOUT_NS = 10 * Scheduler.SECOND;

    /** Once it is applied, only its receipt can make a repeat succeed. */
    static final Request KEYED = new Request(
            Transaction.cas(Bytes.utf8("once"), Bytes.EMPTY, Bytes.utf8("done")),
            Priority.CLIENT,
            TIMEOUT_NS,
            new Request.Key(42, 1_000));

    /** Nothing else listens here, so a node that starts on the sample and tries its stored addresses disturbs nobody. */
    private static final String HOST = "127.84.80.1";

    @Test
    void write(@TempDir Path scratch) throws IOException, InterruptedException {
        Path sample = StoredDataTest.SAMPLES.resolve("release-" + NodeVersion.OWN.release() + ".zip");
        assertThat(sample).as("the sample of this release").doesNotExist();
        Path folder = Files.createDirectory(scratch.resolve("sample"));
        List<Node> nodes = Shelf.nodesOn(HOST);
        ClusterFile file = ClusterFile.generate(2, false, Topology.seedsOf(nodes));
        file.withKeys(file.keys().withNewKey(2)).write(folder.resolve(Shelf.CLUSTER));
        try (var shelf = new Shelf(folder, nodes);
                var operator = new Operator(file);
                var client = TidepoolClient.builder()
                        .locationsFile(folder.resolve(Shelf.LOCATIONS))
                        .open(file)) {
            new Founding(operator).found(nodes, List.of(new Server("s1", "z", "r1"), new Server("s2", "z", "r2")));
            operator.change(new RosterChange().stopRepair(true).holdRepair(900));
            fill(operator, client);
            command(folder, "backup", folder.resolve(Shelf.BACKUP).toString());
            shelf.reboot(nodes.size() - 1, file);
            LaterForms.write(folder, file, shelf, operator, client);
            FormsOf05.write(folder, file, operator);
            FormsOf07.write(folder, shelf, operator);
            FormsOf08.write(folder, operator, client);
            LaterForms.leaveHearsay(shelf, operator);
            leaveVoteOpen(
                    shelf,
                    Objects.requireNonNull(new VolumeMaker(operator)
                            .create(new NewVolume("pending", "s1", "s2"))
                            .route()));
            FormsOf07.fold("deleted", shelf);
        }
        try (FileSystem zip = FileSystems.newFileSystem(sample, Map.of("create", "true"))) {
            copy(folder, zip.getPath("/"));
        }
    }

    static String command(Path folder, String... words) {
        return command(Exit.OK, folder, words);
    }

    static String command(int exitCode, Path folder, String... words) {
        var line = new ArrayList<>(List.of(words));
        line.add("--cluster=" + folder.resolve(Shelf.CLUSTER));
        var said = new StringWriter();
        var out = new PrintWriter(said, true);
        assertThat(Tidepool.run(out, out, line.toArray(String[]::new)))
                .as(said::toString)
                .isEqualTo(exitCode);
        return said.toString();
    }

    static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> all = Files.walk(from)) {
            for (Path file : all.filter(Files::isRegularFile).toList()) {
                Path target = to.resolve(from.relativize(file).toString());
                Files.createDirectories(Objects.requireNonNull(target.getParent()));
                Files.copy(file, target);
            }
        }
    }

    private static void fill(Operator operator, TidepoolClient client) throws IOException {
        for (String name : List.of("plain", "failed-over", "deleted")) {
            new VolumeMaker(operator).create(new NewVolume(name, "s1", "s2"));
        }
        var keyed = new CompletableFuture<Reply>();
        ClientInternals.submit(client, "plain", KEYED, keyed::complete);
        assertThat(List.of(
                        keyed.join(),
                        client.blocking().promote("failed-over", "s2", 1),
                        client.blocking().put("failed-over", "s2", 2, Bytes.utf8("k"), Bytes.utf8("v")),
                        client.blocking().promote("deleted", "s1", 1),
                        client.blocking().delete("deleted"),
                        client.hold("failed-over").join()))
                .allMatch(Reply.Ok.class::isInstance);
        client.saveLocations();
    }

    /** Every member votes for a takeover, and none hears that it was decided. */
    private static void leaveVoteOpen(Shelf shelf, Route route) {
        var accept = new Accept(route.cell(), 1, Vote.TAKEOVER, null);
        NodeProcess asker = shelf.processes.get(0);
        for (int node : route.location().nodes()) {
            var status = new CompletableFuture<@Nullable AcceptorState>();
            asker.loop()
                    .execute(() -> asker.node()
                            .rpc()
                            .ask(
                                    List.of(node),
                                    Consensus.ACCEPT,
                                    Priority.CLIENT,
                                    accept,
                                    TIMEOUT_NS,
                                    status::complete));
            assertThat(Objects.requireNonNull(status.join()).vote()).isNotNull();
        }
    }
}
