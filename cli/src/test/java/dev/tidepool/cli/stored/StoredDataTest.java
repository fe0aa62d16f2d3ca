package dev.tidepool.cli.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.Backups;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.admin.VolumeMaker;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.consensus.Vote;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.member.Pledge;
import dev.tidepool.member.Replica;
import dev.tidepool.recovery.Image;
import dev.tidepool.roster.RosterView;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.disk.FolderOrigin;
import dev.tidepool.server.gateway.access.Tokens;
import dev.tidepool.store.DiskVerdict;
import dev.tidepool.store.LogStore;
import dev.tidepool.store.Table;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** What a release wrote must open whole in every later one, and what a newer version wrote must be refused whole. */
@ParameterizedClass
@MethodSource("samples")
class StoredDataTest {
    static final Path SAMPLES = Path.of("src/test/resources/stored");

    private final Path sample;

    @TempDir
    Path scratch;

    private Path folder;
    private List<Node> nodes;

    StoredDataTest(Path sample) {
        this.sample = sample;
    }

    @SuppressWarnings("StreamResourceLeak") // JUnit closes it.
    static Stream<Path> samples() throws IOException {
        return Files.list(SAMPLES).sorted();
    }

    @BeforeEach
    void unpack() throws IOException {
        folder = scratch.resolve("sample");
        unpack(sample, folder);
        nodes = Shelf.nodesOn("127.0.0.1");
    }

    static void unpack(Path sample, Path folder) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(sample)) {
            WriteSample.copy(zip.getPath("/"), folder);
        }
        Files.setPosixFilePermissions(folder.resolve(Shelf.CLUSTER), PosixFilePermissions.fromString("rw-------"));
    }

    /** The sample stands for folders that stayed where they were. As copies they would rightly make no quorum. */
    static void adoptFolders(Path folder) throws IOException {
        try (Stream<Path> identities =
                Files.find(folder, 3, (path, attributes) -> path.endsWith(LogStore.IDENTITY_FILE))) {
            for (Path identity : identities.toList()) {
                try (var origin = new FolderOrigin(identity.getParent())) {
                    origin.start();
                }
            }
        }
    }

    @Test
    void theOriginNoteTellsACopyFromTheFolderItself() throws IOException {
        Path data = folder.resolve("n1");
        try (var origin = new FolderOrigin(data)) {
            assertThat(origin.isCopy()).isTrue();
            Path first = data.resolve("store.origin");
            Path second = data.resolve("store.birth");
            if (Files.exists(first)) {
                Object inode = Files.getAttribute(data.resolve(LogStore.IDENTITY_FILE), "unix:ino");
                Files.writeString(first, Files.readString(first).replaceFirst(" [0-9]+ ", " " + inode + " "));
            } else if (Files.exists(second)) {
                // What 0.4.0 writes where Java reads no birth time.
                assertThat(second).content().matches("[0-9]+ \\S+\n");
                Files.writeString(second, Files.getAttribute(second, "unix:ino") + " -\n");
            } else {
                // An archive keeps no change time, so the notes of 0.5.0 are made again: a day older than they are.
                Files.delete(data.resolve("store.made"));
                Files.delete(data.resolve("store.link"));
                backdate(Files.createFile(data.resolve("store.made")));
                backdate(Files.createSymbolicLink(data.resolve("store.link"), Path.of(LogStore.IDENTITY_FILE)));
                // Nor does it keep inodes, and the list of them counts if its own inode is the same by chance.
                Files.deleteIfExists(data.resolve("store.inodes"));
                // Nor does it keep the time in which 0.5.0 notes its position.
                Files.setLastModifiedTime(data.resolve(LogStore.IDENTITY_FILE), FileTime.fromMillis(1));
            }
            assertThat(origin.isCopy()).isFalse();
        }
    }

    private static void backdate(Path note) throws IOException {
        var changed = (FileTime) Files.getAttribute(note, "unix:ctime", LinkOption.NOFOLLOW_LINKS);
        Files.getFileAttributeView(note, BasicFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
                .setTimes(FileTime.from(changed.toInstant().minus(Duration.ofDays(1))), null, null);
    }

    @Test
    void theDataFoldersServeAllThatTheyHeld() throws IOException, InterruptedException {
        adoptFolders(folder);
        ClusterFile file = ClusterFile.read(folder.resolve(Shelf.CLUSTER)).withSeeds(Topology.seedsOf(nodes));
        assertThat(file.keys().keys()).containsOnlyKeys(1, 2);
        try (var shelf = new Shelf(folder, nodes)) {
            for (NodeProcess process : shelf.processes) {
                process.loop().runAndWait(() -> checkTables(process));
            }
            introduce(shelf, nodes);
            try (var operator = new Operator(file);
                    var client = TidepoolClient.builder()
                            .locationsFile(folder.resolve(Shelf.LOCATIONS))
                            .open(file)) {
                client.saveLocations();
                assertThat(Files.readString(folder.resolve(Shelf.LOCATIONS), StandardCharsets.ISO_8859_1))
                        .contains("failed-over");
                assertThat(ok(client.blocking().get("failed-over", Bytes.utf8("k")))
                                .values())
                        .containsExactly(Bytes.utf8("v"));
                assertThat(ok(client.blocking().read("pending")).record()).isEqualTo(new VolumeRecord(2, "s2", null));
                var repeat = new CompletableFuture<Reply>();
                ClientInternals.submit(client, "plain", WriteSample.KEYED, repeat::complete);
                ok(repeat.join());
                assertThat(new VolumeMaker(operator)
                                .create(new NewVolume("deleted", "s1", "s2"))
                                .status())
                        .isEqualTo(Creation.Status.CREATED);
                assertThat(ok(client.blocking().read("deleted")).record().epoch())
                        .isEqualTo(FormsOf07.areIn(folder) ? FormsOf07.EPOCH_AFTER_FOLD : 4);
                if (FormsOf05.areIn(folder)) {
                    file.write(folder.resolve(Shelf.CLUSTER));
                    FormsOf05.checkAnswers(folder, client);
                }
            }
            if (LaterForms.areIn(folder)) {
                LaterForms.checkAnswers(folder, file, shelf);
            }
        }
    }

    @Test
    void theBackupAndTheOtherFilesAreReadWhole() throws IOException, Tokens.UndecidedException {
        var images = new TreeMap<String, Image>();
        BackupFile.Cover cover = Backups.read(folder.resolve(Shelf.BACKUP), image -> images.put(image.name(), image));
        assertThat(cover.summary().isComplete()).isTrue();
        assertThat(cover.heading().servers()).containsEntry("s2", new Site("z", "r2"));
        assertThat(images).containsOnlyKeys("plain", "failed-over");
        Image image = Objects.requireNonNull(images.get("failed-over"));
        assertThat(image.record()).isEqualTo(new VolumeRecord(2, "s2", null));
        assertThat(image.keys().get(Bytes.utf8("k"))).isEqualTo(Bytes.utf8("v"));
        if (FormsOf05.areIn(folder)) {
            FormsOf05.checkFiles(folder);
        }
        if (FormsOf07.areIn(folder)) {
            FormsOf07.checkFiles(folder);
        }
        if (FormsOf08.areIn(folder)) {
            FormsOf08.checkFiles(folder);
        }
    }

    @Test
    void aBackupWithAnyByteChangedOrMissingIsRefused() throws IOException {
        byte[] whole = Files.readAllBytes(folder.resolve(Shelf.BACKUP));
        for (int at = 0; at < whole.length; at++) {
            byte[] changed = whole.clone();
            changed[at] ^= 0x10;
            for (byte[] bad : List.of(changed, Arrays.copyOf(whole, at))) {
                Path file = Files.write(scratch.resolve("bad"), bad);
                assertThatThrownBy(() -> Backups.read(file, image -> {})).isInstanceOf(BadInputException.class);
            }
        }
    }

    @Test
    void whatANewerVersionWroteIsRefusedAndLeftAlone() throws IOException {
        Path backup = folder.resolve(Shelf.BACKUP);
        Files.write(
                backup,
                ByteBuffer.wrap(Files.readAllBytes(backup))
                        .putInt(Long.BYTES, Integer.MAX_VALUE)
                        .array());
        assertThatThrownBy(() -> Backups.read(backup, image -> {})).hasMessageContaining("run a newer Tidepool");

        Path identity = folder.resolve("n1/store.id");
        byte[] newer = ByteBuffer.wrap(Files.readAllBytes(identity))
                .putInt(Integer.BYTES + Long.BYTES, 2)
                .array();
        var crc = new CRC32C();
        crc.update(newer, Integer.BYTES, newer.length - Integer.BYTES);
        Files.write(
                identity, ByteBuffer.wrap(newer).putInt(0, (int) crc.getValue()).array());
        Map<Path, Bytes> before = contentsOf(folder.resolve("n1"));
        NodeProcess.Config config = Shelf.configOf(folder, nodes.get(0));
        assertThatThrownBy(() -> NodeProcess.start(config)).hasMessageContaining("run a newer Tidepool");
        assertThat(contentsOf(folder.resolve("n1"))).isEqualTo(before);

        Path cluster = folder.resolve(Shelf.CLUSTER);
        Files.writeString(cluster, Files.readString(cluster).replace("version=1", "version=2"));
        assertThatThrownBy(() -> NodeProcess.start(config)).hasMessageContaining("reads only version 1");
    }

    /** A sound disk that was not voided, with two shards, the volumes' cells, the open vote and the roster. */
    private void checkTables(NodeProcess process) {
        assertThat(process.store().verdict()).isEqualTo(DiskVerdict.NO_MARK);
        var names = new HashSet<String>();
        process.store().scan(Table.REPLICAS, 0, Integer.MAX_VALUE, (cell, row) -> {
            Replica replica = Replica.decode(row);
            assertThat(replica.encode()).isEqualTo(row);
            names.add(Objects.requireNonNull(replica.state()).name());
        });
        var expected = new HashSet<>(
                List.of(Shards.cellName(0), Shards.cellName(1), "plain", "failed-over", "deleted", "pending"));
        if (LaterForms.areIn(folder)) {
            expected.addAll(LaterForms.VOLUMES);
            LaterForms.checkTables(process);
        }
        if (FormsOf05.areIn(folder)) {
            expected.add(FormsOf05.VOLUME);
            FormsOf05.checkTables(process);
        }
        if (FormsOf07.areIn(folder)) {
            expected.add(FormsOf07.VOLUME);
            FormsOf07.checkTables(process);
        }
        if (FormsOf08.areIn(folder)) {
            expected.add(FormsOf08.VOLUME);
            FormsOf08.checkTables(process);
        }
        assertThat(names).isEqualTo(expected);
        var votes = new ArrayList<@Nullable Vote>();
        process.store()
                .scan(
                        Table.PLEDGES,
                        0,
                        Integer.MAX_VALUE,
                        (cell, row) -> votes.add(Pledge.decode(row).vote()));
        assertThat(votes).contains(Vote.TAKEOVER);
        RosterView roster = process.node().roster().view();
        assertThat(roster.nodeIds()).hasSize(Seat.PER_CELL);
        assertThat(roster.server("s1")).isEqualTo(new Site("z", "r1"));
        assertThat(roster.number(RosterView.HOLD_SECONDS, 0)).isEqualTo(900);
    }

    /** All the nodes have new addresses at once, which they cannot find out by themselves. */
    static void introduce(Shelf shelf, List<Node> nodes) throws InterruptedException {
        List<NodeInfo> infos = nodes.stream().map(Topology::infoOf).toList();
        shelf.processes.forEach(
                process -> infos.forEach(node -> process.transport().addresses().put(node.id(), node.address())));
        Instant deadline = Instant.now().plusSeconds(60);
        for (NodeProcess process : shelf.processes) {
            while (!process.loop()
                    .call(() -> process.node().roster().view().nodes().containsAll(infos))) {
                assertThat(Instant.now()).isBefore(deadline);
                Thread.sleep(50);
            }
        }
    }

    private static Map<Path, Bytes> contentsOf(Path data) throws IOException {
        var contents = new HashMap<Path, Bytes>();
        try (Stream<Path> files = Files.walk(data)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                contents.put(file, Bytes.wrap(Files.readAllBytes(file)));
            }
        }
        return contents;
    }

    private static Reply.Ok ok(Reply reply) {
        assertThat(reply).isInstanceOf(Reply.Ok.class);
        return (Reply.Ok) reply;
    }
}
