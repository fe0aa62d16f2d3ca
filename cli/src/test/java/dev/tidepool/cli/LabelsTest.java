package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator changes the labels and files of a cluster of processes. */
@SuppressWarnings("NullAway.Init")
class LabelsTest {
    @TempDir
    static Path folder;

    private static Yard yard;

    @BeforeAll
    static void up() throws IOException {
        yard = new Yard(folder);
    }

    @AfterAll
    static void down() {
        yard.close();
    }

    @Test
    void aRackNameThatTwoZonesShareMustBeGivenWithItsZone() throws IOException {
        yard.ok("add-servers", Files.writeString(folder.resolve("far.csv"), "server,zone,rack\nfar,west,r3\n"));

        Run ambiguous = yard.run("what-if rack:r3");
        ambiguous.exitsWith(Exit.BAD_INPUT);
        assertThat(ambiguous.err()).contains("rack:west/r3, rack:z/r3");
        assertThat(yard.run("what-if rack:z/r3").out()).contains("(2 nodes)");
        assertThat(yard.run("what-if rack:west/r3").out()).contains("(0 nodes)");
    }
}
