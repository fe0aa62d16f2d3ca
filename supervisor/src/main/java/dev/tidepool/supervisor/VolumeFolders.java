package dev.tidepool.supervisor;

import dev.tidepool.topology.Names;
import dev.tidepool.transport.PrivateFile;
import dev.tidepool.transport.system.HeldFolder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** A folder for each copy, with the supervisor's state beside the driver's blocks, so that they are lost together. */
public final class VolumeFolders {
    static final String STATE = "state.json";
    private static final String PROGRESS = "progress.json";

    /** A smaller file, such as a key, is no image. */
    static final int LEAST_IMAGE_BYTES = 4_096;

    final Path root;

    /** What other processes call the root. */
    private final Path name;

    public VolumeFolders(Path agentsFolder) {
        root = agentsFolder.toAbsolutePath().resolve("volumes");
        name = root;
    }

    VolumeFolders(HeldFolder held) {
        root = held.path();
        name = held.name();
    }

    /** All that is saved. A state that cannot be read is left out, and handed to {@code damaged}. */
    public List<Saved> all(Consumer<IOException> damaged) throws IOException {
        var all = new ArrayList<Saved>();
        try (Stream<Path> folders = Files.list(root)) {
            folders.map(folder -> folder.resolve(STATE))
                    .filter(file -> !Files.notExists(file))
                    .sorted()
                    .forEach(file -> {
                        try {
                            all.add(read(file));
                        } catch (NoSuchFileException dropped) {
                            // A running agent has just removed it.
                        } catch (IOException e) {
                            damaged.accept(e);
                        }
                    });
        }
        return all;
    }

    /** Whether the blocks are still there, as far as can be told without the driver. A saved flag outlives their loss. */
    public boolean holdsBlocksOf(Saved saved) throws IOException {
        File image = of(saved.volume()).resolve(RawImage.NAME).toFile();
        boolean measurable = saved.size() != 0 && image.isFile();
        return measurable
                ? image.length() == saved.size() && !new RawImage(of(saved.volume())).wasCut(saved.size())
                : holdsDriversFile(saved.volume());
    }

    /** The counts on this disk. {@code readAt} must be from before its states were read. */
    public ClaimedCounts countsOf(String volume, Instant readAt) throws IOException {
        Progress progress = progressOf(volume);
        long savedAt = TimeUnit.MILLISECONDS.toSeconds(file(volume, PROGRESS).writtenMs());
        return new ClaimedCounts(
                progress.epoch(), progress.own(), progress.heard(), savedAt, readAt.getEpochSecond(), progress.peer());
    }

    boolean holdsDriversFile(String volume) throws IOException {
        try (Stream<Path> files = Files.list(of(volume))) {
            for (Path path : files.toList()) {
                File file = path.toFile();
                // A link to a process's own files would lead to this one's.
                boolean other = file.getName().matches("\\..*|(state|progress)\\.json.*|incoming")
                        || (Files.isSymbolicLink(path)
                                && Files.readSymbolicLink(path).toString().matches("/(proc|dev/fd)/.*"));
                if (!other && file.exists() && (!file.isFile() || file.length() >= LEAST_IMAGE_BYTES)) {
                    return true;
                }
            }
            return false;
        } catch (NoSuchFileException dropped) {
            return false;
        }
    }

    Path of(String volume) {
        boolean plain = volume.matches("\\w[\\w.-]*");
        return root.resolve(
                plain ? volume : volume.replaceAll("\\W", "_") + "+" + Long.toHexString(Names.hash(volume)));
    }

    boolean isDamaged(String volume) {
        return Files.exists(of(volume).resolve(STATE)) && stateIn(of(volume)) == null;
    }

    boolean has(String volume) {
        return Files.exists(of(volume));
    }

    /** The folder for a driver. */
    Path named(String volume, boolean incoming) {
        Path folder = name.resolve(of(volume).getFileName());
        return incoming ? folder.resolve(Incoming.FOLDER) : folder;
    }

    static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }

    /** Null if it has none that can be read. */
    static @Nullable Saved stateIn(Path folder) {
        try {
            return read(folder.resolve(STATE));
        } catch (IOException lostOrDamaged) {
            return null;
        }
    }

    static void deleteStateIn(Path folder) throws IOException {
        PrivateFile.deleteDrafts(folder);
        new RoomyFile(folder.resolve(PROGRESS)).delete();
        new RoomyFile(folder.resolve(STATE)).delete();
    }

    /** A count that is missing or damaged is the lowest, so the copy gives way if anyone has heard one. */
    Progress progressOf(String volume) throws IOException {
        try {
            byte[] json = file(volume, PROGRESS).read();
            return Objects.requireNonNullElse(Json.MAPPER.readValue(json, Progress.class), Progress.NONE);
        } catch (NoSuchFileException | JacksonException e) {
            return Progress.NONE;
        }
    }

    void save(String volume, Progress progress) throws IOException {
        file(volume, PROGRESS).write(Json.MAPPER.writeValueAsBytes(progress));
    }

    /** Gives a folder of release 0.7.0 the room that a new one has from the start. */
    void makeRoom(Saved saved) throws IOException {
        if (!file(saved.volume(), STATE).hasRoom()) {
            // That release may have made the image anew, and it knows no marks.
            Files.deleteIfExists(of(saved.volume()).resolve(RawImage.MARK));
            save(saved);
        }
    }

    /** Saves in new room, so it fails on a full disk. */
    void saveAnew(Saved saved) throws IOException {
        file(saved.volume(), STATE).replace(Json.MAPPER.writeValueAsBytes(saved));
    }

    Saved load(String volume) throws IOException {
        Path file = of(volume).resolve(STATE);
        Saved saved = Files.notExists(file) ? Saved.nothing(volume) : read(file);
        if (!volume.equals(saved.volume())) {
            throw new IOException(file + " is of another volume");
        }
        return saved;
    }

    /** A volume with no blocks here has no folder, since nothing would tell this server of its deletion. */
    void save(Saved saved) throws IOException {
        Path folder = of(saved.volume());
        Path file = folder.resolve(STATE);
        if (saved.firstEpoch() == 0 || (saved.isUnfinished() && !saved.whole())) {
            Files.deleteIfExists(
                    folder.resolve(RawImage.MARK)); // The driver that makes the next image may know no marks.
        }
        if (saved.firstEpoch() != 0) {
            if (Files.notExists(file)) {
                Files.createDirectories(folder);
                PrivateFile.syncEntries(root);
            }
            if (!file(saved.volume(), PROGRESS).hasRoom()) {
                save(saved.volume(), progressOf(saved.volume()));
            }
            new RoomyFile(file).write(Json.MAPPER.writeValueAsBytes(saved));
        } else if (Files.exists(folder)) {
            deleteStateIn(folder);
            var unused = folder.toFile().delete(); // It stays if somebody has put a file there.
        }
    }

    private RoomyFile file(String volume, String name) {
        return new RoomyFile(of(volume).resolve(name));
    }

    private static Saved read(Path file) throws IOException {
        try {
            JsonNode tree = Json.MAPPER.readTree(new RoomyFile(file).read());
            String gained = Saved.GAINED.formatted(tree.path("whole").asBoolean(false) ? 0 : Saved.UNPROVED);
            return Optional.ofNullable(Json.read(tree, Saved.class, gained))
                    .orElseThrow(() -> new IOException(file + " holds no state"));
        } catch (JacksonException e) {
            throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
        }
    }
}
