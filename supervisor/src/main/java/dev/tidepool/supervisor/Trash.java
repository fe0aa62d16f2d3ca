package dev.tidepool.supervisor;

import dev.tidepool.topology.Names;
import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where blocks go that would otherwise be destroyed. Each entry is a former folder of a volume, named with the time at
 * which it came. No rule counts on an entry, and none keeps a living copy from its room. Thread-safe.
 */
public final class Trash {
    private static final Logger LOG = LoggerFactory.getLogger(Trash.class);
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    /** An entry's name while its files go, so that nobody takes half of it back. */
    private static final String ERASING = ".erasing";

    /** States and sparse images grow without asking, so this much stays free, or a hundredth of a smaller disk. */
    private static final long MAX_RESERVE_BYTES = 1 << 30;

    private final VolumeFolders folders;
    private final Path root;
    private final Duration keepFor;
    private final Clock clock;

    /** {@code state} is null if the blocks had lost theirs. */
    public record Entry(
            String name,
            Instant since,
            long bytes,
            @Nullable Saved state) {}

    public Trash(VolumeFolders folders, Duration keepFor, Clock clock) {
        this.folders = folders;
        this.keepFor = keepFor;
        this.clock = clock;
        root = folders.root.resolve(".trash");
    }

    /** The oldest comes first. */
    public List<Entry> entries() throws IOException {
        var all = new ArrayList<Entry>();
        for (Path folder : oldestFirst()) {
            all.add(new Entry(
                    folder.getFileName().toString(),
                    timeOf(folder).orElseThrow(),
                    bytesIn(folder),
                    VolumeFolders.stateIn(folder)));
        }
        return all;
    }

    /**
     * Makes an entry the volume's folder, with no state, so that it is served only at an operator's word. What was there
     * comes here.
     *
     * @throws IllegalArgumentException if there is no such entry, or the agent runs
     */
    public void takeBack(String entry, String volume) throws IOException {
        Path folder = folders.of(Names.check("volume", volume));
        if (oldestFirst().stream()
                .noneMatch(each -> each.getFileName().toString().equals(entry))) {
            throw new IllegalArgumentException("the trash has no entry " + entry);
        }
        FileChannel lock = lock();
        try (lock) {
            if (Files.exists(folder)) {
                Incoming.CLEAR.applyIn(folder, former -> put(former, folder));
                put(folder, folder);
            }
            VolumeFolders.deleteStateIn(root.resolve(entry));
            move(root.resolve(entry), folder);
        }
    }

    /** A supervisor holds it while it runs. */
    FileChannel lock() throws IOException {
        var file = FileChannel.open(
                Files.createDirectories(root).resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (file.tryLock() == null) {
            file.close();
            throw new IllegalArgumentException("an agent runs in that folder; stop it first");
        }
        return file;
    }

    /**
     * Takes a folder of the volume in one step. It stays where it is if the disk is short of room, or if its files only
     * point to blocks, which their driver must free.
     */
    void keep(Path folder, String volume) throws IOException {
        if (keepFor.isZero() || bytesIn(folder) == 0) {
            return;
        } else if (shortfallFor(0) > 0) {
            LOG.warn("{}: its former blocks are erased at once, as the disk is short of room", volume);
            return;
        }
        LOG.info(
                "{}: its former blocks stay in the trash for {} hours, as {}",
                volume,
                keepFor.toHours(),
                put(folder, folders.of(volume)));
    }

    /** Erases what is due, and then the oldest until a new copy of this size fits. One thread calls it. */
    void sweep(long wantedBytes) throws IOException {
        Incoming.delete(root.resolve(ERASING));
        long lacking = shortfallFor(wantedBytes);
        if (lacking > 0 && Files.exists(root) && lacking - reserve() > bytesIn(root)) {
            lacking = shortfallFor(0); // It would not fit even then.
        }
        for (Path entry : oldestFirst()) {
            if (!timeOf(entry).orElseThrow().plus(keepFor).isAfter(clock.instant())) {
                LOG.info("{} is erased from the trash, as its time is up", entry.getFileName());
            } else if (lacking > 0) {
                LOG.warn("{} is erased from the trash early, as the disk is short of room", entry.getFileName());
            } else {
                return;
            }
            lacking -= bytesIn(entry);
            Files.move(entry, root.resolve(ERASING), StandardCopyOption.ATOMIC_MOVE);
            Incoming.delete(root.resolve(ERASING));
        }
    }

    private List<Path> oldestFirst() throws IOException {
        return (Files.exists(root) ? VolumeFolders.filesIn(root) : List.<Path>of())
                .stream()
                        .filter(entry -> timeOf(entry).isPresent())
                        .sorted(Comparator.comparing(entry -> timeOf(entry).orElseThrow()))
                        .toList();
    }

    /** It is empty for what somebody else has put here, which stays. */
    private static Optional<Instant> timeOf(Path entry) {
        String name = entry.getFileName().toString();
        try {
            return Optional.of(TIME.parse(name.substring(name.lastIndexOf('-') + 1), Instant::from));
        } catch (DateTimeParseException e) {
            return Optional.empty();
        }
    }

    private String put(Path folder, Path volume) throws IOException {
        Path entry = Stream.iterate(clock.instant(), since -> since.plusMillis(1))
                .map(since -> root.resolve(volume.getFileName() + "-" + TIME.format(since)))
                .filter(name -> !Files.exists(name))
                .findFirst()
                .orElseThrow();
        Files.createDirectories(root);
        move(folder, entry);
        return entry.getFileName().toString();
    }

    private void move(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        PrivateFile.syncEntries(root);
        PrivateFile.syncEntries(folders.root);
    }

    private long shortfallFor(long bytes) {
        return bytes + reserve() - folders.root.toFile().getUsableSpace();
    }

    private long reserve() {
        return Math.min(MAX_RESERVE_BYTES, folders.root.toFile().getTotalSpace() / 100);
    }

    private static long bytesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS))
                    .mapToLong(file -> file.toFile().length())
                    .filter(bytes -> bytes >= VolumeFolders.LEAST_IMAGE_BYTES)
                    .sum();
        }
    }
}
