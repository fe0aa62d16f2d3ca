package dev.tidepool.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidepool.store.LostFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileWatchTest {
    private static final String SEGMENT = "segment-1";

    /** As tar does it. Ext4 gives the new file the lowest free inode number, which in time is the old file's. */
    @Test
    void aSegmentThatIsDeletedAndMadeAnewIsLost(@TempDir Path folder) throws IOException {
        Path segment = Files.writeString(folder.resolve(SEGMENT), "new");
        for (int round = 0; round < 20; round++) {
            var watch = new FileWatch(folder);
            watch.watch(SEGMENT);
            Files.delete(segment);
            Files.writeString(segment, "old");
            assertThat(catchThrowable(watch::requireAll)).isInstanceOf(LostFileException.class);
        }
    }

    /** As cp does it. */
    @Test
    void soIsOneThatIsOverwrittenInPlace(@TempDir Path folder) throws IOException {
        Path segment = Files.writeString(folder.resolve(SEGMENT), "new");
        var watch = new FileWatch(folder);
        watch.watch(SEGMENT);
        Files.writeString(segment, "old");
        Throwable noticed = catchThrowable(watch::requireAll);
        watch.forget(SEGMENT);
        assertThat(noticed).isInstanceOf(LostFileException.class);
    }

    @Test
    void oneThatKeepsItsBytesIsNot(@TempDir Path folder) throws IOException {
        Path segment = Files.writeString(folder.resolve(SEGMENT), "new");
        try (var watch = new FileWatch(folder)) {
            watch.watch(SEGMENT);
            Files.createLink(folder.resolve("snapshot"), segment);
            Files.writeString(segment, "new, and unused space");
            assertThat(catchThrowable(watch::requireAll)).isNull();
        }
    }
}
