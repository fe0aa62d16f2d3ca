package dev.tidepool.client.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    @Test
    void everyRehearsedOperationIsAnsweredAndNoLoopStays() throws InterruptedException {
        Rehearsal.once(32).join(); // Or the one that another test's client began could be taken for a leak.
        var ended = new CompletableFuture<Void>();
        Rehearsal.perform(32, ended);
        assertThat(ended).isCompleted();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().equals("tidepool-rehearsal")) {
                thread.join(30_000);
                assertThat(thread.isAlive()).isFalse();
            }
        }
    }
}
