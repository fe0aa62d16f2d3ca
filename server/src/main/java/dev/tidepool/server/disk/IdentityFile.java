package dev.tidepool.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidepool.store.LogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/** Puts the identity file back under a running node. Its {@link SyncedPosition} makes it look old to a cleaner. */
final class IdentityFile {
    private final Path folder;
    private byte @Nullable [] contents;

    IdentityFile(Path folder) {
        this.folder = folder;
    }

    /** The first call reads the file. */
    void keep() throws IOException {
        Path file = folder.resolve(LogStore.IDENTITY_FILE);
        if (Files.exists(file)) {
            contents = contents == null ? Files.readAllBytes(file) : contents;
        } else if (contents != null) {
            Path next = folder.resolve(LogStore.IDENTITY_FILE + ".new");
            Files.write(next, contents, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
            FileDisk.force(folder);
        }
    }
}
