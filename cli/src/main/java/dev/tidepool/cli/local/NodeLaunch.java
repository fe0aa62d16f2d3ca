package dev.tidepool.cli.local;

import dev.tidepool.server.disk.DiskStore;
import dev.tidepool.topology.NodeInfo;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * How to start one node as a process of its own, and where its files are.
 *
 * @param folder holds its data folder, its log and whatever else its owner keeps
 * @param api whether it serves HTTP and gRPC
 */
record NodeLaunch(
        NodeInfo node, Path folder, Path clusterFile, long clusterId, Path markFolder, boolean api, NodeJvm jvm) {

    private static final int LOG_LINES_SHOWN = 30;

    /** Names are opaque and may hold slashes, so a folder has the node's id as well as what is safe of its name. */
    static Path folderOf(Path parent, NodeInfo node) {
        return parent.resolve(node.name().replaceAll("[^\\w-]", "_") + "." + node.id());
    }

    Path data() {
        return folder.resolve("data");
    }

    Path log() {
        return folder.resolve("node.log");
    }

    ProcessBuilder builder() throws IOException {
        Files.createDirectories(folder);
        var command = new ArrayList<>(jvm.command(folder));
        command.addAll(List.of(
                "node",
                "--name=" + node.name(),
                "--zone=" + node.site().zone(),
                "--rack=" + node.site().rack(),
                "--machine=" + node.machine(),
                "--address=" + node.address(),
                "--cluster=" + clusterFile,
                dataArgument(),
                "--marks=" + markFolder));
        if (!jvm.rehearses()) {
            command.add("--no-rehearsal");
        }
        if (!api) {
            command.add("--no-api");
        }

        return new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()));
    }

    /** No other process has this argument. */
    String dataArgument() {
        return "--data=" + data();
    }

    void forget() throws IOException {
        DiskStore.forget(markFolder, clusterId, node.id());
    }

    /** Says that the node ended by itself, with the end of its log. */
    String obituary(int exitCode) {
        String heading = "NODE " + node.name() + " EXITED BY ITSELF with code " + exitCode;
        try {
            List<String> lines = new String(Files.readAllBytes(log()), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            return heading + ". Its log ends:\n  | "
                    + String.join("\n  | ", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
        } catch (IOException e) {
            return heading + ", and its log cannot be read: " + e;
        }
    }
}
