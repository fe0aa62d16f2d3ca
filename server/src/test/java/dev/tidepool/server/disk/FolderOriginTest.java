package dev.tidepool.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderOriginTest {
    @TempDir
    Path data;

    @TempDir
    Path elsewhere;

    @Test
    void changingPermissionsMakesNoCopy() throws IOException {
        run();
        Files.setPosixFilePermissions(data.resolve("store.birth"), PosixFilePermissions.fromString("rw-rw----"));
        assertThat(isCopy(data)).isFalse();
    }

    @Test
    void filesInAnotherFolderAreACopy() throws IOException {
        run();
        Files.copy(data.resolve("store.birth"), elsewhere.resolve("store.birth"));
        assertThat(isCopy(elsewhere)).isTrue();
    }

    @Test
    void anEarlierRunsFilesAreACopyEvenIfWrittenIntoTheExistingOnes() throws IOException {
        run();
        byte[] backup = Files.readAllBytes(data.resolve("store.birth"));
        run();
        Files.write(data.resolve("store.birth"), backup);
        assertThat(isCopy(data)).isTrue();
    }

    @Test
    void theNoteOfAnEarlierReleaseIsJudgedByItsInodeAlone() throws IOException {
        Object inode = Files.getAttribute(Files.createFile(data.resolve("store.id")), "unix:ino");
        Files.writeString(data.resolve("store.origin"), "another-host " + inode + " 2026-01-01T00:00:00Z\n");
        assertThat(isCopy(data)).isFalse();
        Files.createFile(elsewhere.resolve("store.id"));
        Files.copy(data.resolve("store.origin"), elsewhere.resolve("store.origin"));
        assertThat(isCopy(elsewhere)).isTrue();
    }

    private void run() {
        try (var origin = new FolderOrigin(data)) {
            origin.start();
        }
    }

    private static boolean isCopy(Path folder) {
        try (var origin = new FolderOrigin(folder)) {
            return origin.isCopy();
        }
    }
}
