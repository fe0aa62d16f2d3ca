package dev.tidepool.cli.local;

import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.env.Scheduler;
import dev.tidepool.server.disk.DiskStore;
import dev.tidepool.store.FolderOwner;
import dev.tidepool.store.LogStore;
import dev.tidepool.topology.NodeInfo;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The nodes that {@code up} runs on this machine. They outlive the command. Their folder holds the list of them, and
 * for each its data, its log and the id of its process.
 */
public final class LocalNodes {
    private static final String LIST_FILE = "nodes.csv";
    private static final String TURN_FILE = ".lock";
    private static final long STOP_TIMEOUT_SECONDS = 15;
    private static final long POLL_MS = 20;

    private final Path clusterFile;
    private final long clusterId;
    private final Path folder;
    private final Map<NodeLaunch, Process> started = new HashMap<>();

    public LocalNodes(Path clusterFile, long clusterId, Path folder) throws IOException {
        this.clusterFile = clusterFile.toRealPath();
        this.clusterId = clusterId;
        this.folder = Files.createDirectories(folder).toRealPath();
    }

    /** The nodes that have been started from this folder. */
    public static List<Node> listedIn(Path folder) {
        Path list = folder.resolve(LIST_FILE);
        return Files.exists(list) ? Node.readHistory(list) : List.of();
    }

    /** The same, without those whose address a successor has taken. */
    public static List<Node> currentIn(Path folder) {
        var byAddress = new LinkedHashMap<String, Node>();
        listedIn(folder).forEach(node -> byAddress.put(node.address(), node));
        return List.copyOf(byAddress.values());
    }

    /** Refuses a folder of another cluster. Node names prove nothing, as every local cluster has the same. */
    public void requireOwnCluster() throws IOException {
        List<Long> owners = owners();
        if (!owners.isEmpty() && !owners.contains(clusterId)) {
            throw new BadInputException(folder + " holds the nodes of another cluster than that of " + clusterFile
                    + "; name its own cluster file with --cluster");
        }
    }

    /** Whether some node's data here is of this cluster. */
    public boolean holdsOwnData() throws IOException {
        return owners().contains(clusterId);
    }

    private List<Long> owners() throws IOException {
        var owners = new ArrayList<Long>();
        for (NodeLaunch launch : launches()) {
            Path identity = launch.data().resolve(LogStore.IDENTITY_FILE);
            if (Files.isReadable(identity)) {
                FolderOwner.clusterOf(Files.readAllBytes(identity)).ifPresent(owners::add);
            }
        }
        return owners;
    }

    /** Starts those of the nodes that are not running, and returns how many. */
    public int start(List<Node> nodes, NodeJvm jvm, boolean api) throws IOException {
        try (FileChannel turn = openTurn()) {
            turn.lock();
            return startInTurn(nodes, jvm, api);
        }
    }

    /** Two commands that both start a node could leave the id of the process that loses its folder and exits. */
    private FileChannel openTurn() throws IOException {
        return FileChannel.open(folder.resolve(TURN_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private int startInTurn(List<Node> nodes, NodeJvm jvm, boolean api) throws IOException {
        var all = new LinkedHashMap<String, Node>();
        listedIn(folder).forEach(node -> all.put(node.name(), node));
        for (Node node : nodes) {
            // The last row with an address is its holder.
            if (!node.equals(all.get(node.name()))) {
                all.remove(node.name());
            }
            all.put(node.name(), node);
        }
        Folders.writeWhole(folder.resolve(LIST_FILE), draft -> Node.write(draft, List.copyOf(all.values())));
        for (Node node : nodes) {
            NodeLaunch launch = launchOf(node, jvm, api);
            if (processOf(launch).isEmpty()) {
                ProcessBuilder builder = launch.builder();
                builder.command().add(0, "setsid"); // Closing the terminal must not end it.
                Process process = builder.start();
                started.put(launch, process);
                Files.writeString(pidFile(launch), Long.toString(process.pid()));
            }
        }
        return started.size();
    }

    public void requireNoCrash() {
        started.forEach((launch, process) -> {
            if (!process.isAlive()) {
                throw new CommandFailure(
                        Exit.BROKEN,
                        launch.obituary(process.exitValue())
                                + "\nThe other nodes still run; `tidepool down` stops them.");
            }
        });
    }

    /**
     * Asks these nodes to stop, kills those that take too long, and returns how many there were.
     *
     * @param erase whether to remove all nodes' data then, before another command can start them
     */
    public int stop(Collection<String> names, boolean erase) throws IOException, InterruptedException {
        FileChannel turn;
        try {
            turn = openTurn();
        } catch (FileSystemException diskFails) {
            if (erase) {
                throw diskFails;
            }
            return stopInTurn(names); // No other command can start a node there either.
        }
        try (turn) {
            turn.lock();
            int stopped = stopInTurn(names);
            if (erase) {
                erase();
            }
            return stopped;
        }
    }

    private int stopInTurn(Collection<String> names) throws IOException, InterruptedException {
        var running = new ArrayList<NodeLaunch>();
        for (NodeLaunch launch : launches()) {
            if (names.contains(launch.node().name())
                    && processOf(launch).filter(ProcessHandle::destroy).isPresent()) {
                running.add(launch);
            }
        }
        long deadlineNs = System.nanoTime() + STOP_TIMEOUT_SECONDS * Scheduler.SECOND;
        for (NodeLaunch launch : running) {
            while (processOf(launch).isPresent()) {
                if (System.nanoTime() - deadlineNs > 0) {
                    processOf(launch).ifPresent(ProcessHandle::destroyForcibly);
                }
                Thread.sleep(POLL_MS);
            }
        }
        return running.size();
    }

    /** Removes what the stopped nodes left, and nothing else that the folder may hold. */
    private void erase() throws IOException {
        for (NodeLaunch launch : launches()) {
            launch.forget();
            Folders.delete(launch.folder());
        }
        new UnfinishedFounding(folder, clusterId).end();
        Files.deleteIfExists(folder.resolve(LIST_FILE));
        Files.delete(folder.resolve(TURN_FILE));
    }

    private List<NodeLaunch> launches() {
        return listedIn(folder).stream()
                .map(node -> launchOf(node, NodeJvm.forReplicas(0), true))
                .toList();
    }

    private NodeLaunch launchOf(Node node, NodeJvm jvm, boolean api) {
        NodeInfo info = Topology.infoOf(node);
        return new NodeLaunch(
                info, NodeLaunch.folderOf(folder, info), clusterFile, clusterId, DiskStore.defaultMarkDir(), api, jvm);
    }

    /** The id may have gone to a stranger since it was written down, so the process's arguments are checked too. */
    private static Optional<ProcessHandle> processOf(NodeLaunch launch) {
        try {
            long pid = Long.parseLong(Files.readString(pidFile(launch)));
            String arguments =
                    new String(Files.readAllBytes(Path.of("/proc/" + pid + "/cmdline")), StandardCharsets.UTF_8);
            return arguments.contains("\0" + launch.dataArgument() + "\0") ? ProcessHandle.of(pid) : Optional.empty();
        } catch (IOException | NumberFormatException notRunning) {
            return Optional.empty();
        }
    }

    private static Path pidFile(NodeLaunch launch) {
        return launch.folder().resolve("pid");
    }
}
