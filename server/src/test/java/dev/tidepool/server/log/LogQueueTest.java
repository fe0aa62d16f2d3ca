package dev.tidepool.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Isolated("It replaces the standard error of the whole JVM")
class LogQueueTest {
    @Test
    void shippedConfigurationDropsLinesWhileItsReaderIsStalledAndThenSaysSo() throws InterruptedException {
        Logger log = LoggerFactory.getLogger(LogQueueTest.class);
        var resumed = new CompletableFuture<Void>();
        var text = new ByteArrayOutputStream() {
            @Override
            @SuppressWarnings("UnsynchronizedOverridesSynchronized")
            public void write(byte[] bytes, int offset, int length) {
                resumed.join();
                super.write(bytes, offset, length);
            }
        };
        PrintStream real = System.err;
        System.setErr(new PrintStream(text));
        try {
            long before = LogQueue.dropped();
            for (int line = 0; line < 3 * LogQueue.MAX_LINES; line++) {
                log.error("while stalled");
            }
            assertThat(LogQueue.dropped() - before).isGreaterThanOrEqualTo(LogQueue.MAX_LINES);
            resumed.complete(null);
            while (!text.toString(StandardCharsets.UTF_8).contains("afterwards")) {
                log.error("afterwards");
                Thread.sleep(10);
            }
            assertThat(text.toString(StandardCharsets.UTF_8)).contains("Lines dropped");
        } finally {
            resumed.complete(null);
            System.setErr(real);
        }
    }
}
