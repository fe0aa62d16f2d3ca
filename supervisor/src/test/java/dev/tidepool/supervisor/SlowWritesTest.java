package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class SlowWritesTest {
    @Test
    void onlyARunOfSlowWritesIsReported() {
        var run = new SlowWrites.Run();
        assertThat(run.lastsWith(60_000, 0)).isFalse();
        assertThat(run.lastsWith(1, 5_000)).isFalse();
        assertThat(run.lastsWith(600, 11_000)).isFalse();
        assertThat(run.lastsWith(600, 11_000 + SlowWrites.LASTING_MS)).isTrue();
    }

    @Test
    void mirrorIsNamedOnlyIfThisDiskIsQuickAndOnlyNowAndThen() {
        var named = new ArrayList<String>();
        var slow = new SlowWrites("a", named::add);

        slow.take("v", "b", 3_000, 2, 0);
        slow.take("w", "b", 3_000, 2, 1_000);
        slow.take("x", "c", 3_000, 2_900, 2_000);

        assertThat(named).containsExactly("b", "a");
    }
}
