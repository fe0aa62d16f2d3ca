package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Keys;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.Backups;
import dev.tidepool.cli.admin.NewEra;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Rescue;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.local.Folders;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.ShardRebuild;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.ShutOuts;
import dev.tidepool.testing.Slow;
import dev.tidepool.topology.Site;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Disasters on clusters of processes, and the way back. */
@Execution(ExecutionMode.CONCURRENT)
@Slow
class RecoveryTest {
    private static final int VOLUMES = 400;
    private static final String CLAIMS = "server,volume,epoch,primary,secondary,mirror,first_epoch\n";

    @TempDir
    Path folder;

    @Test
    void aBackupRestoresMissingVolumesAndNewClustersInEpochsNeverUsed() throws IOException {
        Path backup = folder.resolve("backup");
        long restoredOnce;
        try (var old = new Yard(folder.resolve("yard"));
                var client = TidepoolClient.open(old.file)) {
            old.createVolumes(VOLUMES);
            // Together, these keys are more than one message holds.
            for (int i = 0; i < VOLUMES; i++) {
                assertThat(client.blocking().put("v" + i, "s1", 1, Bytes.utf8("k"), Bytes.utf8("x".repeat(8_000) + i)))
                        .isInstanceOf(Reply.Ok.class);
            }
            assertThat(old.ok("backup", backup)).startsWith("saved " + VOLUMES + " volumes");
            old.run("backup", backup).exitsWith(Exit.BAD_INPUT);
            old.ok("promote v1 --server s2 --epoch 1");
            old.ok("delete v2");

            assertThat(old.ok("restore", backup)).contains("nothing was changed");
            old.run("read v2").exitsWith(Exit.NOT_APPLIED);
            assertThat(old.ok("restore --trust-records", backup)).contains("1 volumes restored", "399 exist");
            assertThat(recordOf(old, "v1")).isEqualTo(new VolumeRecord(2, "s2", null));
            restoredOnce = recordOf(old, "v2").epoch();
            assertThat(restoredOnce).isGreaterThan(1L << 50);
        }
        try (var fresh = new Yard(folder.resolve("yard"))) {
            try (var operator = new Operator(ClusterFile.read(fresh.file))) {
                assertThatThrownBy(() -> NewEra.begin(
                                operator,
                                new NewEra.Past(Instant.now().plusSeconds(3_600), "the backup was made at"),
                                0))
                        .as("clocks that are behind the backup")
                        .hasMessageContaining("the backup was made at");
            }
            Path plan = folder.resolve("plan.csv");
            fresh.ok("restore", backup, "--plan", plan);
            Run unchecked = fresh.run("restore", backup, "--copies", plan);
            unchecked.exitsWith(Exit.BAD_INPUT);
            assertThat(unchecked.err()).contains("no row names a primary");
            Files.writeString(
                    plan, Files.readString(plan).replace("\nv1,,", "\nv1,s2,").replace(",,,1,", ",s1,,1,"));
            fresh.run("restore", backup, "--plan", plan).exitsWith(Exit.BAD_INPUT);
            assertThat(fresh.ok("restore", backup, "--copies", plan)).contains(VOLUMES + " volumes restored");

            VolumeRecord failedOver = recordOf(fresh, "v1");
            assertThat(failedOver.primary()).isEqualTo("s2");
            fresh.run("promote v1 --server s1 --epoch " + failedOver.epoch()).exitsWith(Exit.REFUSED);
            assertThat(recordOf(fresh, "v2").epoch()).isGreaterThan(restoredOnce + 1_000);
            assertThat(fresh.ok("get v399 k")).endsWith("x399");
            fresh.ok("create made-after-the-backup s1");
            assertThat(recordOf(fresh, "made-after-the-backup").epoch()).isGreaterThan(restoredOnce);
        }
    }

    @Test
    void moreVolumesThanAPageOrABatchAreRestoredAndListedOnce() throws IOException {
        int volumes = 9_000;
        Path backup = folder.resolve("backup");
        try (var old = new Yard(folder.resolve("yard"))) {
            old.createVolumes(volumes);
            old.ok("backup", backup);
        }
        try (var fresh = new Yard(folder.resolve("yard"))) {
            assertThat(fresh.ok("restore --trust-records", backup)).contains(volumes + " volumes restored");
            assertThat(fresh.ok("list").lines().map(line -> line.substring(0, line.indexOf(':'))))
                    .hasSize(volumes)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void aNameThatTheNewClusterUsedTooEarlyIsReported() throws IOException {
        Path backup = folder.resolve("backup");
        try (var old = new Yard(folder.resolve("yard"))) {
            old.createVolumes(2);
            old.ok("promote v1 --server s2 --epoch 1");
            old.ok("backup", backup);
        }
        try (var fresh = new Yard(folder.resolve("yard"))) {
            fresh.ok("create v0 s1 s2");
            fresh.ok("create v1 s1 s2");
            Run first = fresh.run("restore --trust-records", backup);
            first.exitsWith(Exit.UNKNOWN);
            assertThat(first.out()).contains("not restored: v1: another volume of this name");
            fresh.ok("promote v1 --server s1 --epoch 1");
            fresh.ok("attach v1 s2 --server s1 --epoch 2");
            Path plan = Files.writeString(
                    folder.resolve("plan.csv"), "volume,primary,secondary,last_epoch\nv0,s1,,1\nv1,s2,,4\n");
            assertThat(fresh.run("restore", backup, "--copies", plan).exitsWith(Exit.UNKNOWN))
                    .as("past the backup's epoch, but not the plan's")
                    .contains("not restored: v1: another volume of this name");
            fresh.ok("delete v1");
            assertThat(fresh.run("restore --trust-records", backup).exitsWith(Exit.UNKNOWN))
                    .contains("1 volumes restored", "1 exist", "not restored: v0");
            fresh.ok("delete v0");
            assertThat(fresh.ok("restore --trust-records", backup)).contains("1 volumes restored", "1 exist");
            fresh.run("promote v1 --server s1 --epoch 1").exitsWith(Exit.REFUSED);
        }
    }

    @Test
    void anEarlyVolumeThatMatchesOnlyTheBackupsRecordIsNotRestored() throws IOException {
        Path backup = folder.resolve("backup");
        try (var old = new Yard(folder.resolve("yard"))) {
            old.createVolumes(2);
            old.ok("put v0 k kept --server s1 --epoch 1");
            old.ok("backup", backup);
        }
        try (var fresh = new Yard(folder.resolve("yard"))) {
            fresh.ok("create v0 s1 s2");
            fresh.ok("create v1 s1 s2");
            Path plan = Files.writeString(folder.resolve("plan.csv"), "volume,primary,secondary\nv0,s1,s2\nv1,s2,\n");
            Run restore = fresh.run("restore", backup, "--copies", plan);
            assertThat(restore.exitsWith(Exit.UNKNOWN)).contains("not restored: v0", "not restored: v1");
            assertThat(fresh.run("restore --trust-records", backup).exitsWith(Exit.UNKNOWN))
                    .contains("not restored: v0", "not restored: v1");
        }
    }

    @Test
    void norIsOneThatHasPassedTheBackupsEpoch() throws IOException {
        Path backup = folder.resolve("backup");
        try (var old = new Yard(folder.resolve("yard"))) {
            old.createVolumes(1);
            old.ok("backup", backup);
            old.ok("promote v0 --server s2 --epoch 1");
        }
        try (var fresh = new Yard(folder.resolve("yard"))) {
            fresh.ok("create v0 s1 s2");
            fresh.ok("promote v0 --server s1 --epoch 1");
            Run restore = fresh.run("restore --trust-records", backup);
            assertThat(restore.exitsWith(Exit.UNKNOWN)).contains("not restored: v0");
            Path empty = Files.writeString(folder.resolve("plan.csv"), "volume,primary,secondary\n");
            assertThat(fresh.run("restore", backup, "--copies", empty).exitsWith(Exit.UNKNOWN))
                    .as("even if the plan leaves it out")
                    .contains("not restored: v0");
        }
    }

    @Test
    void aLaterVolumeOfTheSameClusterIsLeftAloneAndABackupMayComeThroughAPipe()
            throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            Path backup = folder.resolve("backup");
            Path pipe = folder.resolve("pipe");
            yard.createVolumes(2);
            yard.ok("backup", backup);
            yard.ok("delete v0");
            yard.ok("delete v1");
            yard.ok("create v0 s2");
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();
            Process writer = new ProcessBuilder("cp", backup.toString(), pipe.toString()).start();

            assertThat(yard.ok("restore --trust-records", pipe)).contains("1 volumes restored", "1 exist");
            assertThat(writer.waitFor()).isZero();
        }
    }

    @Test
    void theServersClaimsNameEachPrimaryOrLeaveItToTheOperator() throws IOException {
        Path backup = folder.resolve("backup");
        try (var old = new Yard(folder.resolve("yard"))) {
            old.createVolumes(3);
            old.ok("backup", backup);
        }
        long aheadUs = System.currentTimeMillis() * 1_000 + 86_400_000_000L;
        Path claims = Files.createDirectory(folder.resolve("claims"));
        Files.writeString(
                claims.resolve("s1.csv"),
                CLAIMS + "s1,v0,1,s1,s2,s2,1\ns1,v1,1,s1,s2,s2,1\ns1,v2,2,s1,,,1\ns1,,,,,,\n");
        Files.writeString(
                claims.resolve("s2.csv"), CLAIMS + "s2,v0,2,s2,,,1\ns2,newer," + aheadUs + ",s2,,,1\ns2,,,,,,\n");

        try (var fresh = new Yard(folder.resolve("yard"))) {
            fresh.ok("init --for-restore", folder.resolve("yard/nodes.csv"));
            fresh.ok("create early s2");
            assertThat(recordOf(fresh, "early").epoch()).isGreaterThan(1L << 50);
            fresh.ok("bar s1");

            assertThat(fresh.run("restore", backup, "--claims", claims).exitsWith(Exit.UNKNOWN))
                    .contains(
                            "1 volumes restored",
                            "not restored: v1: s1 was primary in epoch 1, but s2 made no claim",
                            "not restored: v2: s1 was primary in epoch 2, but its claims rest on s1",
                            "not restored: newer: only a plan can bring it back");
            assertThat(recordOf(fresh, "v0").primary()).isEqualTo("s2");
            assertThat(recordOf(fresh, "v0").epoch()).isGreaterThan(aheadUs);
            fresh.run("read v1").exitsWith(Exit.NOT_APPLIED);

            fresh.ok("unbar s1");
            Path plan = folder.resolve("plan.csv");
            fresh.ok("restore", backup, "--claims", claims, "--plan", plan);
            assertThat(plan).content().contains("\nv0,s2,,2,s2,,", "\nv1,,,1,s1,s2,", "\nv2,s1,,2,");
            Files.writeString(
                    plan, Files.readString(plan).replace("\nv1,,", "\nv1,s1,").replace("\nnewer,,", "\nnewer,s2,"));
            assertThat(fresh.ok("restore", backup, "--copies", plan)).contains("3 volumes restored", "1 exist");
            assertThat(fresh.ok("get newer first-epoch")).contains("primary s2").endsWith("= 1");
            assertThat(fresh.ok("get v0 first-epoch")).endsWith("= 1");
            assertThat(fresh.ok("get v0 restored-from")).containsPattern("= \\d+ 2 ");
            assertThat(fresh.ok("get v1 restored-from")).containsPattern("= \\d+ 1\\+ ");
            assertThat(fresh.ok("restore", backup, "--claims", claims)).contains("4 exist");
        }
    }

    @Test
    void claimsBringNothingBackWhileASilentServerMayHoldALaterVolume() throws IOException {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(2);
            Path backup = folder.resolve("backup");
            yard.ok("backup", backup);
            yard.ok("add-servers", Files.writeString(folder.resolve("more.csv"), "server,zone,rack\ns3,z,r3\n"));
            yard.ok("delete v0");
            yard.ok("delete v1");
            Path claims = Files.createDirectory(folder.resolve("claims"));
            Files.writeString(claims.resolve("s1"), CLAIMS + "s1,v0,2,s1,,,1\ns1,v1,2,s1,,,1\ns1,,,,,,\n");

            assertThat(yard.run("restore", backup, "--claims", claims).exitsWith(Exit.UNKNOWN))
                    .contains("0 volumes restored", "may be on s2, s3,", "--gone");
            String cutShort = CLAIMS + "s3,other,1,s3,,,1\n";
            Files.writeString(claims.resolve("s3"), cutShort);
            assertThat(yard.run("restore --gone s2", backup, "--claims", claims).exitsWith(Exit.UNKNOWN))
                    .contains("0 volumes restored", "may be on s3,");
            Files.writeString(claims.resolve("s3"), cutShort + "s3,v0,4,s3,,,4\ns3,,,,,,\n");
            assertThat(yard.run("restore --gone s2", backup, "--claims", claims).exitsWith(Exit.UNKNOWN))
                    .contains("1 volumes restored", "not restored: v0:", "another volume of this name");
            yard.run("read v0").exitsWith(Exit.NOT_APPLIED);
        }
    }

    @Test
    void aForcedDeletionNeedsEveryNodeAndLeavesTheNameAboveAllItsEpochs() throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(2);
            yard.ok("down --node n7");
            Run refused = yard.run("delete --force v0");
            refused.exitsWith(Exit.NOT_APPLIED);
            assertThat(refused.err()).contains("no answer from n7");
            yard.ok("read v0");
            yard.start(7);

            yard.ok("delete --force v0");

            assertThat(yard.run("delete --force v0").exitsWith(Exit.NOT_APPLIED))
                    .contains("no-such-volume");
            yard.ok("create v0 s2");
            assertThat(recordOf(yard, "v0").epoch()).isGreaterThan(1L << 50);
            yard.ok("create other s2");
            assertThat(recordOf(yard, "other").epoch()).isEqualTo(1);
            yard.ok("read v1");
            yard.awaitOk("status");
        }
    }

    @Test
    void everyRowOfAPlanIsAccountedFor() throws IOException {
        try (var yard = new Yard(folder)) {
            List<String> names = List.of("0042", "wide\u3000", "no\u00A0break");
            names.forEach(name -> yard.ok("create", name, "s1"));
            Path backup = folder.resolve("backup");
            yard.ok("backup", backup);
            names.forEach(name -> yard.ok("delete", name));
            Path plan = folder.resolve("plan.csv");
            yard.ok("restore", backup, "--plan", plan);

            String header = "volume,primary,secondary\n";
            Path edited = Files.writeString(folder.resolve("edited.csv"), header + "0042,s1,\n42,s1,\n");
            Run stray = yard.run("restore", backup, "--copies", edited);
            stray.exitsWith(Exit.BAD_INPUT);
            assertThat(stray.err()).contains("edited.csv:3: the backup has no volume '42'");
            yard.run("recover volumes --copies", edited).exitsWith(Exit.BAD_INPUT);
            yard.run("restore", backup, "--copies", Files.writeString(edited, header + "0042,s7,\n"))
                    .exitsWith(Exit.BAD_INPUT);

            assertThat(yard.ok("restore", backup, "--copies", Files.writeString(edited, header + "0042,s1,\n")))
                    .contains("1 volumes restored", "2 of the backup's volumes are not in the plan");
            Files.writeString(plan, Files.readString(plan).replace("0042,,", "0042,s1,"));
            assertThat(yard.run("restore", backup, "--copies", plan).exitsWith(Exit.UNKNOWN))
                    .contains("0 volumes restored", "break: the plan names no primary");
            Files.writeString(plan, Files.readString(plan).replace(",,,1,", ",s1,,1,"));
            assertThat(yard.ok("restore", backup, "--copies", plan)).contains("2 volumes restored", "1 exist");
            yard.ok("recover volumes --copies", plan);

            yard.ok("bar s2");
            yard.run("create --csv", Files.writeString(edited, header + "a,s1,\nb,s2,\n"))
                    .exitsWith(Exit.UNKNOWN);
        }
    }

    /** As after an earlier restore in a cluster whose clocks were a day ahead of these. */
    @Test
    void aNewEraIsAboveTheEpochsThatThePlanSaysServersHaveSeen() throws IOException {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(2);
            Path backup = folder.resolve("backup");
            yard.ok("backup", backup);
            yard.ok("delete v0");
            yard.ok("delete v1");
            String header = "volume,primary,secondary,last_epoch\n";
            Path plan = folder.resolve("plan.csv");
            Run typo = yard.run("restore", backup, "--copies", Files.writeString(plan, header + "v0,s1,,1O\n"));
            typo.exitsWith(Exit.BAD_INPUT);
            assertThat(typo.err()).contains("plan.csv:2: last_epoch is '1O'");

            Run huge = yard.run(
                    "restore", backup, "--copies", Files.writeString(plan, header + "v1,s1,,17000000000000000\n"));
            huge.exitsWith(Exit.BAD_INPUT);
            assertThat(huge.err()).contains("gives epoch 17000000000000000");

            long nowUs = System.currentTimeMillis() * 1_000;
            yard.ok("restore", backup, "--copies", Files.writeString(plan, header + "v1,s1,,1.7E+15\n"));
            assertThat(recordOf(yard, "v1").epoch()).isBetween(nowUs, System.currentTimeMillis() * 1_000);

            long seen = nowUs + 86_400_000_000L;
            yard.ok("restore", backup, "--copies", Files.writeString(plan, header + "v0,s1,," + seen + "\n"));
            assertThat(recordOf(yard, "v0").epoch()).isGreaterThan(seen);
        }
    }

    @Test
    void anEraThatIsJustAheadOfTheClocksIsWaitedFor() throws IOException, InterruptedException {
        try (var yard = new Yard(folder);
                var operator = new Operator(ClusterFile.read(yard.file))) {
            long ahead = NewEra.begin(operator, NewEra.Past.UNKNOWN, 0).firstEpoch() + 4_000_000;
            operator.change(new RosterChange().raiseFirstEpoch(ahead));
            NewEra next = NewEra.begin(operator, NewEra.Past.UNKNOWN, 0);
            assertThat(next.firstEpoch()).isGreaterThan(ahead).isEqualTo(next.nowUs());
        }
    }

    @Test
    void oldListsOfServersLetNoServerBackIn() throws IOException {
        try (var yard = new Yard(folder)) {
            Path backup = folder.resolve("backup");
            yard.ok("create alone s2");
            yard.ok("create pair s2 s1");
            yard.ok("backup", backup);
            yard.ok("delete alone");
            yard.ok("delete pair");
            yard.ok("remove-server s2");

            assertThat(yard.run("restore --trust-records", backup).exitsWith(Exit.UNKNOWN))
                    .contains("not added: s2", "no copy: alone", "not restored: pair: its primary s2");
            assertThat(recordOf(yard, "alone").primary()).isEqualTo("barred:s2");
            yard.ok("init", folder.resolve("nodes.csv"), "--servers", folder.resolve("servers.csv"));
            assertThat(yard.ok("servers")).doesNotContain("s2");

            Path later = folder.resolve("later");
            yard.ok("backup", later);
            yard.ok("delete alone");
            assertThat(yard.ok("restore --trust-records", later)).contains("no copy: alone");
            assertThat(yard.ok("restore --trust-records", later))
                    .as("a run after one that was killed before it could tell")
                    .contains("no copy: alone");
            assertThat(yard.ok("recover volumes --trust-records")).contains("no copy: alone");
        }
    }

    @Test
    void aBackupHasAServerThatWasAddedWhileItRanAndIsCheckedBeforeAnyChange() throws IOException {
        Path backup = folder.resolve("backup");
        try (var yard = new Yard(folder)) {
            yard.createVolumes(1);
            yard.ok("backup", folder.resolve("real"));
            BackupFile.Heading real =
                    Backups.read(folder.resolve("real"), image -> {}).heading();
            var servers = new TreeMap<>(real.servers());
            Backups.writeVersion2(backup, images -> {
                images.accept(new Image("late", 7, 0, new VolumeRecord(1, "s9", null), Keys.NONE));
                servers.put("s9", new Site("elsewhere", "r\t1"));
                var heading = new BackupFile.Heading(0, real.begun(), servers, real.shutOuts(), 0);
                return new BackupFile.Cover(heading, new BackupFile.Summary(1, List.of(), List.of()));
            });

            Run clash = yard.run("restore --trust-records", backup);
            clash.exitsWith(Exit.BAD_INPUT);
            assertThat(clash.err()).contains("'s9': the rack name holds a control character");
            yard.ok("create later s1");
            assertThat(recordOf(yard, "later").epoch()).isEqualTo(1);
        }
    }

    @Test
    void aServerThatWasRemovedDuringTheBackupIsNotAddedToANewCluster() throws IOException {
        try (var yard = new Yard(folder)) {
            var heading = new BackupFile.Heading(
                    0,
                    Instant.EPOCH,
                    Map.of("s9", new Site("z", "r1")),
                    new ShutOuts(Map.of(), Map.of(), Map.of("s9", 2L)),
                    0);
            for (int version : List.of(2, 3)) {
                Path backup = folder.resolve("backup" + version);
                Function<Consumer<Image>, BackupFile.Cover> source = images -> {
                    images.accept(new Image("early", 7, 0, new VolumeRecord(1, "s9", "s2"), Keys.NONE));
                    return new BackupFile.Cover(heading, new BackupFile.Summary(1, List.of(), List.of()));
                };
                if (version == 2) {
                    Backups.writeVersion2(backup, source);
                } else {
                    BackupFile.write(backup, null, source);
                }
                yard.run("restore --trust-records", backup).exitsWith(version == 2 ? Exit.BAD_INPUT : Exit.UNKNOWN);
                assertThat(yard.ok("servers")).doesNotContain("s9");
                yard.run("read early").exitsWith(Exit.NOT_APPLIED);
            }
        }
    }

    @Test
    void anOldBackupDoesNotUndoAnUnbarInAClusterThatNeverWentBack() throws IOException {
        try (var yard = new Yard(folder)) {
            yard.ok("bar s1");
            yard.ok("backup", folder.resolve("real"));
            BackupFile.Cover cover = Backups.read(folder.resolve("real"), image -> {});
            Path backup = folder.resolve("backup");
            Backups.writeVersion2(backup, images -> cover);
            yard.ok("unbar s1");
            yard.ok("create sole s1");

            assertThat(yard.ok("recover volumes --trust-records --backup", backup))
                    .contains("not barred, though the backup has a bar: s1")
                    .doesNotContain("kept from barred");
            assertThat(recordOf(yard, "sole").primary()).isEqualTo("s1");
        }
    }

    @Test
    void aRestoreKeepsBars() throws IOException {
        Path backup = folder.resolve("backup");
        try (var old = new Yard(folder.resolve("yard"))) {
            old.createVolumes(1);
            old.ok("create alone s1");
            old.run("bar s1").exitsWith(Exit.REFUSED);
            old.ok("backup", backup);
        }
        try (var fresh = new Yard(folder.resolve("yard"))) {
            Path plan = Files.writeString(folder.resolve("plan.csv"), "volume,primary,secondary\nv0,s1,s2\n");
            fresh.ok("restore", backup, "--copies", plan);
            fresh.ok("restore --trust-records", backup);
            VolumeRecord shared = recordOf(fresh, "v0");
            assertThat(shared).isEqualTo(new VolumeRecord(shared.epoch(), "s2", null));
            fresh.run("attach v0 s1 --server s2 --epoch " + shared.epoch()).exitsWith(Exit.REFUSED);
            fresh.run("promote alone --server s1 --epoch "
                            + recordOf(fresh, "alone").epoch())
                    .exitsWith(Exit.REFUSED);

            fresh.ok("unbar s1");
            assertThat(recordOf(fresh, "alone").primary()).isEqualTo("s1");
        }
    }

    @Test
    void aClusterThatReturnsAtNewAddressesNeedsOnlyItsFilesCorrected() throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(1);
            yard.ok("down");
            yard.startAllElsewhere();
            yard.awaitOk("status");
            yard.ok("promote v0 --server s2 --epoch 1");
        }
    }

    @Test
    void aClusterRestoredFromFilesIsRecoveredInEpochsNeverUsed() throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(10);
            yard.ok("put v1 k kept --server s1 --epoch 1");
            yard.ok("add-servers", Files.writeString(folder.resolve("more.csv"), "server,zone,rack\ns3,z,r3\n"));
            yard.ok("bar s3");
            yard.ok("unbar s3");
            yard.ok("down");
            Path nodes = folder.resolve("cluster.nodes");
            Folders.replace(folder.resolve("copy"), nodes);
            yard.ok(Yard.UP);
            yard.awaitOk("promote v1 --server s2 --epoch 1");
            yard.awaitOk("promote v2 --server s2 --epoch 1");
            yard.awaitOk("promote v4 --server s2 --epoch 1");
            yard.awaitOk("bar s3");
            yard.awaitOk("credential revoke server s1");
            Path backup = folder.resolve("backup");
            yard.ok("backup", backup);
            yard.ok("down");
            Folders.replace(nodes, folder.resolve("copy"));
            yard.reboot();
            yard.ok(Yard.UP);

            Yard.await("advice", () -> yard.run("status").out().contains("tidepool recover catalog"));
            assertThat(yard.run("promote v1 --server s1 --epoch 1 --timeout 0.5")
                            .exitCode())
                    .isNotEqualTo(Exit.OK);
            yard.ok("recover catalog --accept-loss");
            Path plan = Files.writeString(folder.resolve("plan.csv"), "volume,primary,secondary\nv1,s2,\n");
            yard.run("recover volumes --copies", plan).exitsWith(Exit.UNHEALTHY);
            Path claims = Files.writeString(
                    folder.resolve("claims.csv"),
                    CLAIMS + "s1,v2,1,s1,s2,s2,1\ns2,v2,2,s2,,,1\ns1,v3,1,s1,s2,s2,1\n"
                            + "s1,v4,1,s1,s2,s2,1\ns2,v4,1,s1,s2,,1\ns1,,,,,,\ns2,,,,,,\n");
            Path open = folder.resolve("open.csv");
            yard.run("recover volumes --claims", claims, "--backup", backup, "--plan", open)
                    .exitsWith(Exit.UNHEALTHY);
            assertThat(open).content().contains("\nv2,,", "a later volume of this name may be on s3,");
            assertThat(yard.run("recover volumes --gone s3 --claims", claims, "--backup", backup)
                            .exitsWith(Exit.UNHEALTHY))
                    .contains(
                            "1 volumes recovered",
                            "not recovered: v3: s1 was primary in epoch 1, but s2 made no claim",
                            "not recovered: v4: s1 was primary in epoch 1, but Tidepool has s2",
                            "shut out, as in the backup: s3",
                            "revoked, as in the backup: s1");
            assertThat(recordOf(yard, "v2").primary())
                    .as("which no node's folder knows")
                    .isEqualTo("s2");
            yard.ok("recover volumes --trust-records --backup", backup);
            yard.run("create barred s3").exitsWith(Exit.BAD_INPUT);

            assertThat(recordOf(yard, "v1").primary()).isEqualTo("s2");
            assertThat(recordOf(yard, "v1").epoch()).isGreaterThan(1L << 50);
            assertThat(yard.ok("get v1 k")).endsWith("kept");
            assertThat(yard.run("status").out()).contains("for 10 volumes").doesNotContain("LOST");
            yard.awaitOk("status");
        }
    }

    /** A mark alone leaves living cells that name the server, as a whole bar does with the cells of a killed creation. */
    @Test
    void aRecoveryLeavesNoLivingCellToABarredServer() throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            yard.ok("repair stop");
            yard.startAtNewAddresses(8, 9, 10, 11);
            Yard.await(
                    "the new nodes",
                    () -> Stream.of("n8", "n9", "n10", "n11")
                            .allMatch(yard.run("status --all").out()::contains));
            yard.createVolumes(40);
            for (int i = 0; i < 40; i += 2) {
                yard.ok("put v" + i + " k kept --server s1 --epoch 1");
            }
            markBarred(yard, "s1");
            yard.ok("down --node n1,n2,n3,n4");
            yard.awaitOk("remove --lost --accept-loss n1 n2 n3 n4");
            Yard.await("the removal", () -> yard.run("recover catalog").exitCode() == Exit.UNHEALTHY);
            yard.ok("seeds");

            yard.ok("recover catalog --accept-loss");
            Run look = yard.run("recover volumes");
            String lost = look.out();
            assertThat(lost).as("%s", look).contains("volumes have lost their majority");
            List<String> living = Stream.iterate(0, i -> i < 40, i -> i + 1)
                    .map(i -> "v" + i)
                    .filter(name -> !lost.contains(name + ","))
                    .toList();
            assertThat(living).isNotEmpty();
            for (String name : living) {
                assertThat(recordOf(yard, name)).isEqualTo(new VolumeRecord(2, "s2", null));
            }

            markBarred(yard, "s2");
            yard.ok("recover volumes --trust-records");
            for (String name : living) {
                assertThat(recordOf(yard, name).primary()).isEqualTo("barred:s2");
                assertThat(yard.ok("get", name, "k").endsWith("kept"))
                        .isEqualTo(Integer.parseInt(name.substring(1)) % 2 == 0);
            }
        }
    }

    private static void markBarred(Yard yard, String server) throws IOException {
        try (var operator = new Operator(ClusterFile.read(yard.file))) {
            operator.change(new RosterChange().barServer(server, true));
        }
    }

    @Test
    void lostCellsAreReplacedAndTheirOldMajorityCannotComeBack() throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(VOLUMES);
            Path stale = folder.resolve("stale");
            yard.ok("backup", stale);
            yard.ok("promote v1 --server s2 --epoch 1");
            yard.ok("put v1 k kept --server s2 --epoch 2");
            yard.ok("delete v3");
            assertThat(yard.ok("recover volumes --trust-records")).startsWith("0 volumes have lost");
            assertThat(yard.ok("recover catalog --accept-loss")).startsWith("0 catalog shards");
            Path locations = folder.resolve("locations");
            try (var server = TidepoolClient.builder().locationsFile(locations).open(yard.file)) {
                assertThat(server.hold("v0").join()).isInstanceOf(Reply.Ok.class);
                server.saveLocations();
            }

            yard.ok("down --node n1,n2,n3,n4");
            assertThat(yard.run("backup --timeout 1", folder.resolve("backup")).exitsWith(Exit.UNHEALTHY))
                    .contains("catalog shards [0, 1, ");
            yard.startAtNewAddresses(8, 9, 10, 11);
            Yard.await(
                    "the new nodes",
                    () -> Stream.of("n8", "n9", "n10", "n11")
                            .allMatch(yard.run("status").out()::contains));
            Run unconfirmed = yard.run("recover catalog --accept-loss");
            unconfirmed.exitsWith(Exit.UNKNOWN);
            assertThat(unconfirmed.err()).contains("no answer from n1, n2, n3, n4");
            yard.run("remove n1").exitsWith(Exit.REFUSED);
            assertThat(yard.run("status").out()).doesNotContain("--lost");
            Run unaccepted = yard.run("remove --lost n1 n2 n3 n4");
            unaccepted.exitsWith(Exit.REFUSED);
            assertThat(unaccepted.err()).contains("399 volumes and 64 catalog shards would be lost");
            yard.ok("remove --lost --accept-loss n1 n2 n3 n4");

            Yard.await("the removal", () -> yard.run("recover catalog").exitCode() == Exit.UNHEALTHY);
            yard.ok("seeds");
            yard.run("recover volumes --trust-records").exitsWith(Exit.NOT_APPLIED);
            aSlowRecoveryShutsOutASecondAndStopsWhenItIsTakenOver(yard);
            assertThat(yard.run("backup --timeout 1", folder.resolve("partial")).exitsWith(Exit.UNHEALTHY))
                    .contains("not in the backup: v7\n");
            Path plan = folder.resolve("plan.csv");
            assertThat(yard.run("recover volumes --backup", stale, "--plan", plan)
                            .exitsWith(Exit.UNHEALTHY))
                    .contains("399 volumes have lost", "v1, 3 survivors: anything after epoch 2, primary s2");
            assertThat(plan).content().contains("\nv1,,,2,s2,");
            Path copies = Files.writeString(folder.resolve("copies.csv"), "volume,primary,secondary\nv2,s2,\n");
            assertThat(yard.run("recover volumes --copies", copies).exitsWith(Exit.UNHEALTHY))
                    .contains("1 volumes recovered", "398 stay lost");
            assertThat(yard.ok("recover volumes --trust-records")).contains("398 volumes recovered");

            assertThat(yard.ok("get v1 k")).contains("primary s2, no secondary").endsWith("k = kept");
            assertThat(recordOf(yard, "v2").primary()).isEqualTo("s2");
            assertThat(yard.run("read v3").out()).contains("no-such-volume");
            VolumeRecord recovered = recordOf(yard, "v0");
            assertThat(recovered).isEqualTo(new VolumeRecord(recovered.epoch(), "s1", null));
            assertThat(recovered.epoch()).isGreaterThan(1L << 50);

            yard.run(Yard.UP + " --machine m1,m2,m3,m4").exitsWith(Exit.BAD_INPUT);
            assertThat(yard.ok(Yard.UP)).startsWith("7 nodes are running (0 started now)");
            Run alone = yard.run(
                    "node --name n1 --zone z --rack r1 --machine m1 --address 127.0.0.1:1 --data",
                    folder.resolve("n1"));
            alone.exitsWith(Exit.BAD_INPUT);
            assertThat(alone.err()).contains("must not run: it was removed");

            // The dropped secondary knows only the old cell, whose four lost members run again, by a file that lacks
            // the removal.
            ClusterFile told = ClusterFile.read(yard.file);
            new ClusterFile(told.clusterId(), told.keys(), told.catalogShards(), told.testing(), told.seeds())
                    .write(yard.file);
            Run returned = yard.run(Yard.UP + " --machine m1,m2,m3,m4");
            if (returned.exitCode() != Exit.OK) {
                assertThat(returned.err())
                        .as("one may hear of its removal before the last has started")
                        .contains("must not run: it was removed");
            }
            try (var server = TidepoolClient.builder().locationsFile(locations).open(yard.file)) {
                assertThat(server.blocking().read("v1")).isInstanceOf(Reply.Ok.class);
                // The first try went to the old cell, so it may end as unknown.
                assertThat(server.blocking().promote("v0", "s2", 1)).isNotInstanceOf(Reply.Ok.class);
                assertThat(server.blocking().promote("v0", "s2", 1))
                        .isInstanceOfSatisfying(
                                Reply.Refused.class,
                                refusal -> assertThat(refusal.record()).isEqualTo(recovered));
            }
            assertThat(yard.ok("backup", folder.resolve("after"))).startsWith("saved 399 volumes");
        }
    }

    /** If the slow one went on, it would replace the other's shards, and forget a volume that is in use. */
    private static void aSlowRecoveryShutsOutASecondAndStopsWhenItIsTakenOver(Yard yard)
            throws IOException, InterruptedException {
        try (var operator = new Operator(ClusterFile.read(yard.file));
                var slow = new Rescue(operator)) {
            slow.takeTurn(false);
            LongConsumer afterItsFirstShard = rebuilt -> {
                Run second = yard.run("recover catalog --accept-loss");
                second.exitsWith(Exit.NOT_APPLIED);
                assertThat(second.err())
                        .contains(
                                "another recovery has not finished",
                                "process " + ProcessHandle.current().pid(),
                                "--take-over");
                assertThat(yard.ok("recover catalog --accept-loss --take-over")).startsWith("63 catalog shards");
                yard.ok("create fresh s1 s2");
            };
            assertThatThrownBy(() -> slow.rebuild(
                            slow.planRebuilds(slow.lostShards(), ShardRebuild.Word.NONE),
                            NewEra.Past.UNKNOWN,
                            afterItsFirstShard))
                    .hasMessageContaining("stopped midway");
        }
        yard.run("create fresh s1 s2").exitsWith(Exit.REFUSED);
        yard.ok("delete fresh");
    }

    private static VolumeRecord recordOf(Yard yard, String volume) throws IOException {
        try (var client = TidepoolClient.open(yard.file)) {
            Reply reply = client.blocking().read(volume);
            assertThat(reply).isInstanceOf(Reply.Ok.class);
            return ((Reply.Ok) reply).record();
        }
    }
}
