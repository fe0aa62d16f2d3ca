package dev.tidepool.cli.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CellState;
import dev.tidepool.cli.admin.Issuer;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.VolumeMaker;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Vote;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.env.Role;
import dev.tidepool.member.Pledge;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Priority;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.store.Table;
import dev.tidepool.topology.Site;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What samples hold from 0.4.0 on: a large state, hearsay, a fence, witnesses' ticks, a bar and credentials. */
final class LaterForms {
    static final List<String> VOLUMES = List.of("large", "overheard");

    private static final int PUTS = 70;
    private static final long FENCE = 5_000;
    private static final String GOOD = "s1";
    private static final String REVOKED = "s2";
    private static final String BARRED = "s3";
    private static final Duration LIFE = Duration.ofDays(50 * 365);

    private LaterForms() {}

    static boolean areIn(Path folder) {
        return Files.exists(credentialOf(GOOD, folder));
    }

    static void write(Path folder, ClusterFile file, Shelf shelf, Operator operator, TidepoolClient client)
            throws IOException, InterruptedException {
        new VolumeMaker(operator).create(new NewVolume("large", "s1", "s2"));
        for (int i = 0; i < PUTS; i++) {
            assertThat(client.blocking().put("large", "s1", 1, Bytes.utf8("k" + i), Bytes.utf8("v" + i)))
                    .isInstanceOf(Reply.Ok.class);
        }

        var fenced = new CompletableFuture<CatalogReply<Entries>>();
        NodeProcess asker = shelf.processes.get(0);
        asker.loop()
                .execute(() -> asker.node()
                        .volumes()
                        .catalog()
                        .amend(
                                List.of(new Amendment.Fence("fenced", FENCE)),
                                Priority.CLIENT,
                                WriteSample.TIMEOUT_NS,
                                fenced::complete));
        requireFence(fenced.join());

        operator.change(new RosterChange().addServer(BARRED, new Site("z", "r3")));
        WriteSample.command(folder, "bar", BARRED);
        var issuer = new Issuer(operator);
        for (String server : List.of(GOOD, REVOKED)) {
            CredentialFile.of(file, issuer.issue(Role.SERVER, server, LIFE)).write(credentialOf(server, folder));
        }
        WriteSample.command(folder, "credential", "revoke", "server", REVOKED);
    }

    /** After all that reads every volume, since a read settles it. */
    static void leaveHearsay(Shelf shelf, Operator operator) throws InterruptedException {
        long overheard = Objects.requireNonNull(new VolumeMaker(operator)
                        .create(new NewVolume("overheard", "s1", "s2"))
                        .route())
                .cell();
        Instant deadline = Instant.now().plusSeconds(60);
        for (NodeProcess process : shelf.processes) {
            while (process.loop().call(() -> process.store().size(Table.WITNESSED)) == 0) {
                assertThat(Instant.now()).isBefore(deadline);
                Thread.sleep(100);
            }
            process.loop().runAndWait(() -> {
                Replicas replicas = process.node().replicas();
                CellState state = Objects.requireNonNull(replicas.state(overheard));
                replicas.overhear(state, new Pledge(state.slot() + 1, Ballot.TAKEOVER, Vote.TAKEOVER));
            });
        }
        Thread.sleep(2_000); // Gossip and the roster's rows are a little late.
    }

    /** On the node's loop, before it has heard from any other. */
    static void checkTables(NodeProcess process) {
        assertThat(process.store().size(Table.PROTOCOL)).isOne();
        assertThat(process.store().size(Table.WITNESSED)).isPositive();
        var hearsay = new ArrayList<@Nullable Vote>();
        process.store()
                .scan(
                        Table.PLEDGES,
                        0,
                        Integer.MAX_VALUE,
                        (cell, row) -> hearsay.add(Pledge.decode(row).hearsay()));
        assertThat(hearsay).contains(Vote.TAKEOVER);
        assertThat(process.node().roster().view().barred(BARRED)).isTrue();
    }

    static void checkAnswers(Path folder, ClusterFile file, Shelf shelf) throws IOException {
        try (var good = clientOf(GOOD, folder, file);
                var revoked = clientOf(REVOKED, folder, file)) {
            assertThat(good.blocking().promote("large", GOOD, 1)).isInstanceOf(Reply.Ok.class);
            for (int i = 0; i < PUTS; i++) {
                var read = (Reply.Ok) good.blocking().get("large", Bytes.utf8("k" + i));
                assertThat(read.values()).containsExactly(Bytes.utf8("v" + i));
            }
            assertThat(good.blocking().attach("large", GOOD, 2, BARRED)).isNotInstanceOf(Reply.Ok.class);
            assertThat(good.blocking().read("overheard")).isInstanceOf(Reply.Ok.class);
            assertThat(revoked.blocking().read("large"))
                    .isInstanceOfSatisfying(
                            Reply.NotApplied.class,
                            refusal -> assertThat(refusal.reason()).isEqualTo(Reply.Reason.CREDENTIAL_REVOKED));
        }
        var found = new CompletableFuture<CatalogReply<Entries>>();
        NodeProcess asker = shelf.processes.get(0);
        asker.loop()
                .execute(() -> asker.node()
                        .volumes()
                        .catalog()
                        .lookUp(List.of("fenced"), true, Priority.CLIENT, WriteSample.TIMEOUT_NS, found::complete));
        requireFence(found.join());
    }

    private static void requireFence(CatalogReply<Entries> reply) {
        assertThat(Objects.requireNonNull(reply.answer()).first().horizon()).isEqualTo(FENCE);
    }

    private static TidepoolClient clientOf(String server, Path folder, ClusterFile file) throws IOException {
        Path path = Files.setPosixFilePermissions(
                credentialOf(server, folder), PosixFilePermissions.fromString("rw-------"));
        return TidepoolClient.builder().open(((CredentialFile) AccessFile.read(path)).withSeeds(file.seeds()));
    }

    private static Path credentialOf(String server, Path folder) {
        return folder.resolve(server + ".credential");
    }
}
