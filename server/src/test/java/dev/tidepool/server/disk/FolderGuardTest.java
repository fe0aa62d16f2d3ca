package dev.tidepool.server.disk;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each guard is that of a start after a reboot. */
class FolderGuardTest {
    private static final Path ROOT = Path.of("/");
    private static final Mounts NO_DISK = new Mounts(List.of(ROOT), List.of());

    private Path root = ROOT;

    /** Not in the temporary folder, which may be in memory. */
    @BeforeEach
    void makeFolder() throws IOException {
        root = Files.createTempDirectory(Path.of("target"), "guard").toRealPath();
    }

    @Test
    void aBindOfAMissingDiskIsRefusedAndOneOfANewDiskIsNot() throws IOException {
        guard().noteStart(data(), 1, 0, showing("/"));
        assertThatThrownBy(() -> guard().refuseWrongPlace(showing("/mnt/disk")))
                .hasMessageContainingAll("nothing is mounted on", "note.run");
        assertThatCode(() -> guard().refuseWrongPlace(showing("/"))).doesNotThrowAnyException();
    }

    @Test
    void aDiskMayCoverAFolderOnlyUntilThatHoldsAllSeatsOrIfItHasTheSameLog() throws IOException {
        FolderGuard running = guard();
        running.noteStart(data(), 1, 0, NO_DISK);
        running.noteProgress(true, false);
        assertThatCode(() -> guard().refuseOutdated(2, 0, showing("/"))).doesNotThrowAnyException();

        running.noteProgress(true, true);
        assertThatThrownBy(() -> guard().refuseOutdated(2, 0, showing("/"))).hasMessageContaining("beneath the disk");
        assertThatThrownBy(() -> guard().refuseWrongPlace(showing("/"))).hasMessageContaining("beneath the disk");
        assertThatCode(() -> guard().refuseOutdated(1, 0, showing("/"))).doesNotThrowAnyException();
        assertThatCode(() -> guard().refuseWrongPlace(NO_DISK)).doesNotThrowAnyException();
    }

    @Test
    void butNotIfItHasThatLogFromBeforeTheLastRun() throws IOException {
        guard().noteStart(data(), 1, 500, NO_DISK);
        assertThatThrownBy(() -> guard().refuseOutdated(1, 499, showing("/"))).hasMessageContaining("beneath the disk");
        assertThatCode(() -> guard().refuseOutdated(1, 500, showing("/"))).doesNotThrowAnyException();
    }

    @Test
    void norFromDuringIt() throws IOException {
        FolderGuard running = guard();
        running.noteStart(data(), 1, 500, NO_DISK);
        running.noteStop(900);
        assertThatThrownBy(() -> guard().refuseOutdated(1, 899, showing("/"))).hasMessageContaining("beneath the disk");
        assertThatCode(() -> guard().refuseOutdated(1, 900, showing("/"))).doesNotThrowAnyException();
    }

    @Test
    void norFromDuringARunThatLostPower() throws IOException {
        guard().noteStart(data(), 1, 500, NO_DISK);
        KnownBug.expect(
                "live-copy-mounted-at-reboot",
                "to raise a throwable",
                () -> assertThatThrownBy(() -> guard().refuseOutdated(1, 899, showing("/")))
                        .hasMessageContaining("beneath the disk"));
    }

    @Test
    void aDiskOnTheSameMountPointOrAboveItCoversTheFolderToo() throws IOException {
        FolderGuard running = guard();
        running.noteStart(data(), 1, 0, showing("/"));
        running.noteProgress(true, true);
        Path point = root.resolve("disk");
        for (Path second : List.of(point, root)) {
            var stacked = new Mounts(List.of(ROOT, point, second), List.of());
            assertThatThrownBy(() -> guard().refuseWrongPlace(stacked)).hasMessageContaining("beneath the disk");
        }
        assertThatCode(() -> guard().refuseWrongPlace(showing("/"))).doesNotThrowAnyException();
    }

    private Mounts showing(String folderOfItsDisk) {
        Path point = root.resolve("disk");
        return new Mounts(List.of(ROOT, point), List.of(), Map.of(point, Path.of(folderOfItsDisk)));
    }

    private Path data() {
        return root.resolve("disk/data");
    }

    private FolderGuard guard() {
        return new FolderGuard(
                data(),
                root.resolve("mark"),
                Optional.empty(),
                new MountNote(List.of(root.resolve("note.mount"))),
                List.of(root.resolve("note.run")));
    }
}
