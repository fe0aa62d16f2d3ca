package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LullTest {
    private final AtomicLong nowMs = new AtomicLong(10_000);
    private final List<Runnable> asked = new ArrayList<>();
    private final Lull lull = new Lull(nowMs::get, asked::add);

    @Test
    void countsAreRaisedOnceAfterEachQuietTime() {
        var first = lull.end();
        nowMs.addAndGet(Lull.QUIET_MS - 1);
        assertThat(lull.end()).isSameAs(first);
        assertThat(asked).hasSize(1);

        nowMs.addAndGet(Lull.QUIET_MS);
        assertThat(lull.end()).isNotSameAs(first);
        assertThat(asked).hasSize(2);
    }

    @Test
    void writeGoesOnThoughTheCountsAreNeverRaised() {
        assertThat(lull.end().join()).isFalse();
    }
}
