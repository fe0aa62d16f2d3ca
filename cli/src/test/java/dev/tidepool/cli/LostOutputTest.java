package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class LostOutputTest {
    @Test
    void aCommandWhoseOutputMeetsAFullDiskFails() throws IOException {
        var err = new StringWriter();
        try (var full = new PrintStream(new FileOutputStream("/dev/full"), true, StandardCharsets.UTF_8)) {
            var out = new PrintWriter(full, true, StandardCharsets.UTF_8);
            assertThat(Tidepool.run(out, new PrintWriter(err, true), "--version"))
                    .isEqualTo(Exit.BROKEN);
        }
        assertThat(err.toString()).contains("could not be written");
    }
}
