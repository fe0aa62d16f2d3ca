package dev.tidepool.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class MountNoteTest {
    private static final Path ROOT = Path.of("/");

    /** Not in the temporary folder, which may be in memory. */
    @Test
    void itOutlastsTheDiskAndPassesOverPlacesThatWouldNot() throws IOException {
        Path root = Files.createTempDirectory(Path.of("target"), "mounts").toRealPath();
        Path point = Files.createDirectory(root.resolve("disk"));
        Path unwritable = Files.createFile(root.resolve("file")).resolve("note");
        Path usable = root.resolve("state/tidepool/note");
        var note = new MountNote(List.of(point.resolve("home/note"), unwritable, usable));
        var unmounted = new Mounts(List.of(ROOT), List.of());
        Path data = point.resolve("data");

        note.save(ROOT);
        assertThat(note.missingAbove(data, unmounted)).isEmpty();
        note.save(point);
        assertThat(point).isEmptyDirectory();
        assertThat(Files.getLastModifiedTime(usable).toInstant())
                .as("no cleaner takes it for old")
                .isAfter(Instant.now().plus(Duration.ofDays(1_000)));
        assertThat(note.missingAbove(data, unmounted)).containsExactly(usable);
        assertThat(note.missingAbove(root.resolve("elsewhere"), unmounted)).isEmpty();
        assertThat(note.missingAbove(data, new Mounts(List.of(ROOT, point), List.of())))
                .isEmpty();
        Files.delete(usable);
        assertThat(note.missingAbove(data, unmounted)).isEmpty();
    }
}
