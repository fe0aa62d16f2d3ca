package dev.tidepool.server.disk;

import dev.tidepool.store.FolderOwner;
import dev.tidepool.store.LogStore;
import dev.tidepool.transport.system.HeldFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** The sets of files that starts have found void, each in a folder of its own. Only an operator deletes one. */
public final class SetAside {
    /** Release 0.3.0 kept its one set in a folder of just this name. */
    private static final String PREFIX = "set-aside";

    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

    private final Path folder;
    private final Executor background;
    private final AtomicBoolean counting = new AtomicBoolean();
    private volatile Found found = new Found(List.of(), 0);

    private record Found(List<String> sets, long bytes) {}

    SetAside(Path folder, Executor background) {
        this.folder = folder;
        this.background = background;
        count();
    }

    /** Durably moves the files, in this order, to a new set. */
    void add(List<String> names) throws IOException {
        Path set = Files.createTempDirectory(folder, PREFIX + "-" + TIME.format(Instant.now()) + "-");
        FileDisk.force(folder);
        for (String name : names) {
            Files.move(folder.resolve(name), set.resolve(name));
        }
        FileDisk.force(set);
        FileDisk.force(folder);
        count();
    }

    /** Their size when last counted. It never waits for the disk, and has them counted again for the next call. */
    public long bytes() {
        if (counting.compareAndSet(false, true)) {
            background.execute(() -> {
                count();
                counting.set(false);
            });
        }
        return found.bytes;
    }

    /** Whether a set may be of this cluster. One whose identity cannot be read may. */
    boolean mayHoldDataOf(long cluster) {
        return found.sets.stream().anyMatch(set -> {
            try {
                byte[] identity = Files.readAllBytes(folder.resolve(set).resolve(LogStore.IDENTITY_FILE));
                return FolderOwner.clusterOf(identity).orElse(cluster) == cluster;
            } catch (IOException unreadable) {
                return true;
            }
        });
    }

    /** A sentence for the log, if there are any. */
    public Optional<String> describe() {
        Found now = found;
        return now.sets.isEmpty()
                ? Optional.empty()
                : Optional.of(HeldFolder.withNames(folder.toString()) + " keeps " + now.bytes
                        + " bytes of void data in " + String.join(", ", now.sets)
                        + ". Delete those folders once `tidepool status` finds every cell whole");
    }

    private void count() {
        var sets = new ArrayList<String>();
        long bytes = 0;
        try (var folders = Files.newDirectoryStream(folder, PREFIX + "*")) {
            for (Path set : folders) {
                sets.add(String.valueOf(set.getFileName()));
                try (Stream<Path> files = Files.walk(set)) {
                    bytes += files.filter(Files::isRegularFile)
                            .mapToLong(file -> file.toFile().length())
                            .sum();
                }
            }
            found = new Found(sets.stream().sorted().toList(), bytes);
        } catch (IOException | UncheckedIOException | DirectoryIteratorException beingDeleted) {
            // The last count stands until the next.
        }
    }
}
