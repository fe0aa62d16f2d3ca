package dev.tidepool.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidepool.store.LostFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void theNodesOwnWritesBringNoLookAtTheOtherFiles(@TempDir Path folder) throws IOException {
        try (var watch = quietWatch(folder);
                var file = FileChannel.open(folder.resolve(SEGMENT), StandardOpenOption.APPEND)) {
            for (int offset = 3; offset < 10; offset++) {
                watch.beforeWrite();
                file.write(ByteBuffer.allocate(1));
                watch.afterWrite(SEGMENT, offset, new byte[1]);
                watch.requireAll();
                assertThat(watch.takeStirred()).isEmpty();
                new SyncedPosition(folder).save(offset);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "echo old 1<>up/data/segment-1, segment-1",
        "echo old >up/data/store.id, store.id",
        "ln up/data/segment-2 snapshot, segment-2",
        "chmod g+r up/data/segment-2, segment-2",
        "rm up/data/store.id, store.id",
        "mv up/data/segment-2 ., segment-2",
        "rm -r up, segment-1"
    })
    void aSyncLooksAtEachFileThatAToolHasTouched(String tool, String file, @TempDir Path root) throws Exception {
        try (var watch = quietWatch(Files.createDirectories(root.resolve("up/data")))) {
            assertThat(new ProcessBuilder("sh", "-c", tool)
                            .directory(root.toFile())
                            .start()
                            .waitFor())
                    .isZero();
            watch.beforeWrite();
            watch.afterWrite(SEGMENT, 3, new byte[0]);
            var unused = catchThrowable(watch::requireAll);
            assertThat(watch.takeStirred()).contains(file);
        }
    }

    private static FileWatch quietWatch(Path folder) throws IOException {
        for (String name : List.of(SEGMENT, "segment-2", "store.id")) {
            Files.writeString(folder.resolve(name), "new");
        }
        var watch = new FileWatch(folder);
        watch.watch(SEGMENT);
        watch.requireAll();
        assertThat(watch.takeStirred()).hasSize(3);
        return watch;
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
