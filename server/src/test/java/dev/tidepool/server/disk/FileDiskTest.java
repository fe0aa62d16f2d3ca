package dev.tidepool.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.store.Disk;
import dev.tidepool.store.DiskException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FileDiskTest {
    private static final byte[] BYTES = {1, 2};

    @TempDir
    Path folder;

    /** Opening a named pipe hangs until it has a reader, and then a write at an offset fails. */
    @Test
    void noCallWaitsForAHungDiskAndNothingIsWrittenPastAFailure() throws Exception {
        Path pipe = folder.resolve("hung");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        try (var disk = new FileDisk(folder, Runnable::run, () -> 0)) {
            disk.write("hung", 0, BYTES);
            disk.write("next", 0, BYTES);
            var synced = begin(done -> disk.sync(0, done));
            disk.delete("other");
            assertThat(disk.setAside.bytes()).isZero();
            assertThat(synced).isNotDone();

            Files.newInputStream(pipe).close();
            assertThat(synced.join()).isPresent();
            assertThat(folder.resolve("next")).doesNotExist();

            disk.abandonWrites();
            disk.delete("hung");
            disk.write("again", 0, BYTES);
            assertThat(begin(done -> disk.sync(0, done)).join()).isEmpty();
            assertThat(folder.resolve("again")).hasBinaryContent(BYTES);
            assertThat(folder.resolve("next")).doesNotExist();
        }
    }

    @Test
    void anErrorInTheSyncThreadIsAFailedSync() throws Exception {
        try (var disk = new FileDisk(folder, Runnable::run, () -> {
            throw new OutOfMemoryError("no direct memory");
        })) {
            assertThat(begin(done -> disk.sync(0, done))
                            .get(30, TimeUnit.SECONDS)
                            .orElseThrow())
                    .hasMessageContaining("no direct memory");
        }
    }

    private static CompletableFuture<Optional<DiskException>> begin(Consumer<Disk.Done> work) {
        var ended = new CompletableFuture<Optional<DiskException>>();
        work.accept(failure -> ended.complete(Optional.ofNullable(failure)));
        return ended;
    }
}
