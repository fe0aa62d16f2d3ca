package dev.tidepool.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LoopbackTest {
    @Test
    void nodesGetNoPortThatTheKernelHandsOut() {
        assertThat(Arrays.stream(Loopback.candidates("16384\t32767", 1_000)))
                .hasSizeGreaterThan(1_000)
                .noneMatch(port -> port >= 16_384 && port <= 32_767);
    }

    @Test
    void aKernelThatHandsOutEveryPortLeavesNoChoice() throws IOException {
        assertThat(Loopback.candidates("1024\t65535", 9)).isNotEmpty();
        assertThat(Loopback.freePorts(9)).hasSize(9).doesNotHaveDuplicates();
    }
}
