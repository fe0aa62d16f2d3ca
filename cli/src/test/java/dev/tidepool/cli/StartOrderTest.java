package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.tidepool.cli.local.Folders;
import dev.tidepool.topology.NodeInfo;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node's process puts off while its cells wait for it. */
class StartOrderTest {
    @Test
    void aNodeWhoseFolderIsGoneRefillsBeforeItWarmsUpOrServesHttp(@TempDir Path folder) throws Exception {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(20);
            yard.ok("down --node n1");
            Path home = folder.resolve("cluster.nodes/n1." + NodeInfo.idOf("n1"));
            Folders.delete(home.resolve("data"));
            File log = home.resolve("node.log").toFile();
            Files.delete(log.toPath());
            yard.reboot(1);

            yard.ok("up --replicas 1000");

            Yard.await("the gateway", () -> contentOf(log).contains("Serving HTTP"));
            assertThat(contentOf(log))
                    .doesNotContain("warms up first")
                    .containsSubsequence("has refilled", "Serving HTTP");
        }
    }
}
