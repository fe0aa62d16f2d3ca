package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgentStartTest {
    /** Its empty label fails in the resolver, so no name server is asked. */
    private static final String UNKNOWN_HOST = "late..invalid";

    @Test
    void aHostThatIsNotFoundYetGivesACodeThatTheUnitRestarts(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("cluster");
        ClusterFile.generate(1, false, List.of(new ClusterFile.Seed("n", "127.0.0.1:1")))
                .write(file);
        Run run = Run.of("agent", "--server", "s", "--cluster", file, "--data", folder, "--bind", UNKNOWN_HOST);
        run.exitsWith(Exit.BROKEN);
        assertThat(run.err()).contains(UNKNOWN_HOST, "unknown host");
    }
}
