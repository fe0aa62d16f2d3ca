package dev.tidepool.cli.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.access.Revocations;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.Backups;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.rollout.SampleRecord;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.env.Role;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.access.Tokens;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Site;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.Credential;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.transport.Renewal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;

/**
 * What samples hold from 0.5.0 on: a rebooted node, the standing vouch, a barred server's stand-in, a backup with bars
 * and revocations, a token with a generation, the certificate authority, and the record of a rollout.
 */
final class FormsOf05 {
    static final String VOLUME = "sole";

    private static final String BARRED = "s4";
    private static final VolumeRecord WITH_STAND_IN = new VolumeRecord(3, "barred:s4", null);
    private static final Caller REVOKED_ONCE = new Caller(Caller.Role.SERVER, "s2");
    private static final String BACKUP = "backup-with-bars";
    private static final String TOKEN = "token";
    private static final String ROLLOUT = "cluster.rollout";
    private static final String DOMAIN = "tidepool.example";

    private static final String RENEWABLE = "renewable.credential";
    private static final Duration LIFE = Duration.ofDays(90);

    private FormsOf05() {}

    static boolean areIn(Path folder) {
        return Files.exists(folder.resolve(ROLLOUT));
    }

    static void write(Path folder, ClusterFile file, Operator operator) throws IOException {
        operator.change(new RosterChange().addServer(BARRED, new Site("z", "r3")));
        WriteSample.command(folder, "create", VOLUME, BARRED);
        WriteSample.command(Exit.REFUSED, folder, "bar", BARRED);
        WriteSample.command(folder, "backup", folder.resolve(BACKUP).toString());
        WriteSample.command(folder, "vouch", "--standing=on");
        Files.writeString(
                folder.resolve(TOKEN),
                new Tokens(file.clusterId(), file::keys)
                        .mint(REVOKED_ONCE, Instant.parse("2100-01-01T00:00:00Z"), operator.generationOf("s2")));
        CredentialFile.of(
                        file,
                        Credential.issue(file, Role.SERVER, "s1", 0, Instant.EPOCH)
                                .renewableFor(LIFE, file))
                .write(folder.resolve(RENEWABLE));
        Authority.create(folder.resolve(Shelf.CLUSTER), file.clusterId(), List.of(DOMAIN), null);
        SampleRecord.write(folder.resolve(ROLLOUT), file.clusterId());
    }

    /** On the node's loop, before it has heard from any other. */
    static void checkTables(NodeProcess process) {
        RosterView roster = process.node().roster().view();
        assertThat(roster.protocol()).isGreaterThanOrEqualTo(3);
        assertThat(roster.barred(BARRED)).isTrue();
    }

    static void checkAnswers(Path folder, TidepoolClient client) {
        assertThat(((Reply.Ok) client.blocking().read(VOLUME)).record()).isEqualTo(WITH_STAND_IN);
        assertThat(WriteSample.command(folder, "vouch", "--standing=show")).contains("is on");
    }

    static void checkFiles(Path folder) throws IOException, Tokens.UndecidedException {
        Path cluster = folder.resolve(Shelf.CLUSTER);
        ClusterFile file = ClusterFile.read(cluster);
        var records = new HashMap<String, VolumeRecord>();
        BackupFile.Cover cover =
                Backups.read(folder.resolve(BACKUP), image -> records.put(image.name(), image.record()));
        assertThat(records).containsEntry(VOLUME, WITH_STAND_IN);
        assertThat(cover.heading().shutOuts().settings())
                .hasSize(3)
                .containsEntry(RosterView.BAR_PREFIX + Long.toHexString(Names.hash(BARRED)), "true")
                .containsKey(Revocations.PREFIX + Long.toHexString(Names.hash(REVOKED_ONCE.name())));

        Caller holder = new Tokens(file.clusterId(), file::keys)
                .verify(Files.readString(folder.resolve(TOKEN)), expiry -> false, (server, generation) -> {
                    assertThat(generation).isPositive();
                    return null;
                });
        assertThat(holder).isEqualTo(REVOKED_ONCE);

        Files.setPosixFilePermissions(folder.resolve(RENEWABLE), PosixFilePermissions.fromString("rw-------"));
        Credential old = ((CredentialFile) AccessFile.read(folder.resolve(RENEWABLE))).credential();
        Renewal.Offer offer =
                Renewal.offer(file, "s1", old.claims(), Renewal.Proof.of(old), Protocol.LATEST, 0, life -> life);
        assertThat(Objects.requireNonNull(offer).expirySeconds()).isEqualTo(LIFE.toSeconds());

        Files.setPosixFilePermissions(Authority.keyFile(cluster), PosixFilePermissions.fromString("rw-------"));
        assertThat(Authority.read(cluster).names()).contains(DOMAIN);
        SampleRecord.check(folder.resolve(ROLLOUT), file.clusterId());
    }
}
