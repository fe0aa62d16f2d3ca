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
import java.util.Arrays;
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
        byte[] found = Files.exists(file) ? Files.readAllBytes(file) : null;
        if (contents == null) {
            contents = found;
        } else if (!Arrays.equals(contents, found)) {
            Path next = folder.resolve(LogStore.IDENTITY_FILE + ".new");
            Files.write(next, contents, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
            FileDisk.force(folder);
        }
    }
}
