package dev.tidepool.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimSchedulerTest {
    private final SimScheduler time = new SimScheduler();
    private final List<String> ran = new ArrayList<>();

    @Test
    void soonRunsAfterTheTasksAtHandAndBeforeTimeMoves() {
        time.after(1, () -> ran.add("later"));
        time.soon(() -> ran.add("soon"));
        time.after(0, () -> ran.add("now"));
        time.after(0, () -> ran.add("cancelled")).cancel();
        time.runFor(5);
        assertThat(ran).containsExactly("now", "soon", "later");
        assertThat(time.nowNs()).isEqualTo(5);
    }

    @Test
    void pausedPartyRunsLateAndKilledPartyNever() {
        var paused = time.party();
        var killed = time.party();
        paused.after(1, () -> ran.add("paused at " + time.nowNs()));
        killed.after(1, () -> ran.add("killed"));
        paused.pause();
        killed.kill();
        time.after(7, paused::resume);
        time.runFor(10);
        assertThat(ran).containsExactly("paused at 7");
    }
}
