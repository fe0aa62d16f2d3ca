package dev.tidepool.cli.local;

import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What a first {@code up} set out to found, kept until it has. */
public final class UnfinishedFounding {
    private final Path folder;

    public UnfinishedFounding(Path nodesFolder, long clusterId) {
        folder = nodesFolder.resolve("founding-" + Long.toHexString(clusterId));
    }

    /** Comes before the cluster file is written. */
    public void begin(List<Node> nodes, List<Server> servers) throws IOException {
        Files.createDirectories(folder);
        Folders.writeWhole(serversFile(), draft -> Server.write(draft, servers));
        Folders.writeWhole(nodesFile(), draft -> Node.write(draft, nodes));
    }

    public boolean exists() {
        return Files.exists(nodesFile());
    }

    public List<Node> nodes() {
        return Node.read(nodesFile());
    }

    public List<Server> servers() {
        return Server.read(serversFile());
    }

    public void end() throws IOException {
        Files.deleteIfExists(nodesFile());
        Folders.delete(folder);
    }

    private Path nodesFile() {
        return folder.resolve("nodes.csv");
    }

    private Path serversFile() {
        return folder.resolve("servers.csv");
    }
}
