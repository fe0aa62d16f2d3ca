package dev.tidepool.server.disk;

import dev.tidepool.store.LogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Keeps the identity file, and its {@link SyncedPosition}, under a running node. That makes it look old to a cleaner. */
final class IdentityFile {
    private final Path folder;
    private final Path file;
    private byte @Nullable [] contents;

    IdentityFile(Path folder) {
        this.folder = folder;
        file = folder.resolve(LogStore.IDENTITY_FILE);
    }

    /** Takes the file as it is now for the right one. */
    void adopt() throws IOException {
        contents = Files.exists(file) ? Files.readAllBytes(file) : null;
    }

    /** Returns once the file and the position are on the disk. It does nothing in a folder that had no such file. */
    void notePosition(long position) throws IOException {
        byte[] right = contents;
        if (right != null && !noteInPlace(right, position)) {
            Path next = folder.resolve(LogStore.IDENTITY_FILE + ".new");
            Files.deleteIfExists(next);
            SyncedPosition.saveIn(Files.write(next, right), position);
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
            FileDisk.force(folder);
        }
    }

    private boolean noteInPlace(byte[] right, long position) {
        try {
            if (!Arrays.equals(right, Files.readAllBytes(file))) {
                return false;
            }
            SyncedPosition.saveIn(file, position);
            return true;
        } catch (IOException missingOrAnotherUsers) {
            return false;
        }
    }
}
