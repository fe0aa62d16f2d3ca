package dev.tidepool.cli.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.inspect.Forecast;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlackCheckTest {
    private long uncounted = 2;
    private int passes;

    @Test
    void namesThatWereHalfDeletedAreReadAndBlockNoStep() {
        var check = new SlackCheck(scopes -> forecast(), () -> uncounted = 0, 1);
        assertThat(check.allows(List.of())).isTrue();
    }

    @Test
    void volumesThatStayUncountedDoAndAreReadOnlyOnce() {
        var check = new SlackCheck(scopes -> forecast(), () -> passes++, 1);
        assertThat(check.allows(List.of())).isFalse();
        assertThat(check.allows(List.of())).isFalse();
        assertThat(passes).isOne();
    }

    private Forecast forecast() {
        List<String> none = List.of();
        return new Forecast(
                uncounted == 0,
                uncounted == 0,
                none,
                9,
                uncounted,
                0,
                0,
                0,
                0,
                0,
                0,
                List.of(0L, 0L, 7L, 0L),
                none,
                none,
                none);
    }
}
