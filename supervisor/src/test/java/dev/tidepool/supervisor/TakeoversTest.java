package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TakeoversTest {
    @Test
    void volumeThatIsAskedForGoesFirstAndEachGoesOnce() {
        var takeovers = new Takeovers();
        var fenced = new ArrayList<Integer>();
        IntStream.range(0, 100).forEach(volume -> takeovers.add("v" + volume, () -> fenced.add(volume)));

        takeovers.hurry("v99");
        assertThat(fenced).contains(0, 99).doesNotContain(98);

        IntStream.range(0, 100).forEach(tick -> takeovers.tick());
        assertThat(fenced).hasSize(100).doesNotHaveDuplicates();
    }
}
