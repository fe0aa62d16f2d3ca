package dev.tidepool.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class WritesInTransitTest {
    private final WritesInTransit writes = new WritesInTransit();
    private final List<Runnable> queue = new ArrayList<>();
    private final List<String> run = new ArrayList<>();

    @Test
    void aPromoteTakesAlongOnlyItsVolumesEarlierWrites() {
        handOver("other", "other's put", queue::add);
        handOver("v", "put", queue::add);
        handOver("v", "promote", task -> queue.add(0, task));
        handOver("v", "later put", queue::add);
        queue.forEach(Runnable::run);
        assertThat(run).containsExactly("put", "promote", "other's put", "later put");
    }

    @Test
    void aWriteIsTurnedAwayOnlyIfItNeverRuns() {
        assertThatThrownBy(() -> handOver("v", "turned away", task -> {
                    throw new RejectedExecutionException();
                }))
                .isInstanceOf(RejectedExecutionException.class);
        handOver("v", "taken along", task -> {
            handOver("v", "promote", Runnable::run);
            throw new RejectedExecutionException();
        });
        assertThat(run).containsExactly("taken along", "promote");
    }

    private void handOver(String volume, String name, Executor loop) {
        writes.handOver(volume, () -> run.add(name), loop);
    }
}
