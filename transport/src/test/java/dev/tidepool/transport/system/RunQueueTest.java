package dev.tidepool.transport.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class RunQueueTest {
    @Test
    void givesTheKernelsCountOfThisThreadsWait() throws IOException {
        try (var queue = new RunQueue()) {
            queue.watchThisThread();
            long beforeNs = waitedNs();

            assertThat(queue.waitedNs()).isBetween(beforeNs, waitedNs());
        }
    }

    @Test
    void withoutTheKernelsCountNoThreadHasWaited() {
        try (var queue = new RunQueue()) {
            assertThat(queue.waitedNs()).isZero();
        }
    }

    private static long waitedNs() throws IOException {
        return Long.parseLong(
                Files.readString(Path.of("/proc/thread-self/schedstat")).split(" ")[1]);
    }
}
