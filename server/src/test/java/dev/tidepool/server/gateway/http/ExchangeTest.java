package dev.tidepool.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ExchangeTest {
    @Test
    void aLoopThatHasStoppedIsNoBugAndLeavesTheOutcomeUnknown() {
        var loop = Executors.newSingleThreadExecutor();
        loop.shutdown();
        var problems = new ArrayList<Problem>();

        Exchange.guard(() -> loop.execute(() -> {}), problems::add);

        assertThat(problems).singleElement().satisfies(problem -> {
            assertThat(problem.code()).isEqualTo(Code.INTERNAL);
            assertThat(problem.getMessage()).contains("stopping");
        });
    }
}
