package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogPeriodTest {
    @ParameterizedTest
    @CsvSource({
        "yesterday, 2027-01-01T00:00:00Z, yesterday is not a time",
        "2027-01-01T00:00:00Z, +10000-01-01T00:00:00Z, is not a time",
        "2027-01-02T00:00:00Z, 2027-01-01T00:00:00Z, --since must be before --until"
    })
    void badPeriodIsNotTakenForAQuietOne(String since, String until, String message, @TempDir Path folder) {
        var text = new StringWriter();
        var out = new PrintWriter(text);
        String cluster = folder.resolve("none").toString();
        assertThat(Tidepool.run(out, out, "actions", "--since", since, "--until", until, "--cluster", cluster))
                .isEqualTo(Exit.BAD_INPUT);
        assertThat(text.toString()).contains(message);
    }
}
