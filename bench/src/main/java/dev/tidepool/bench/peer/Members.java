package dev.tidepool.bench.peer;

import dev.tidepool.bench.host.Cores;
import dev.tidepool.bench.host.Processes;
import dev.tidepool.csv.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The seven processes of a peer. While they run on cores of their own, the benchmark keeps to the rest. */
final class Members implements AutoCloseable {
    private final Path folder;
    private final Cores cores;
    private final int coresEach;
    private final List<Process> processes = new ArrayList<>();

    /** @param coresEach 0 lets members and benchmark share all the cores */
    Members(Path folder, int coresEach) throws IOException, InterruptedException {
        this.folder = folder;
        this.cores = Cores.allowed();
        this.coresEach = coresEach;
        if (coresEach * Peer.MEMBERS >= cores.count()) {
            throw new BadInputException(
                    cores.count() + " cores are too few to give each of 7 members " + coresEach + "; see --help");
        }
        cores.slice(coresEach * Peer.MEMBERS, cores.count()).moveHere();
    }

    Path folderOf(int member) throws IOException {
        return Files.createDirectories(folder.resolve("member" + member));
    }

    /** Starts the next member. */
    void start(List<String> command, Map<String, String> environment) throws IOException {
        int member = processes.size();
        var pinned = new ArrayList<Object>();
        if (coresEach > 0) {
            // Under the batch policy a woken thread does not preempt the one that woke it, so more work is batched.
            pinned.addAll(List.of(
                    "chrt",
                    "--batch",
                    0,
                    "taskset",
                    "--cpu-list",
                    cores.slice(member * coresEach, (member + 1) * coresEach)));
        }
        pinned.addAll(command);
        ProcessBuilder builder = Processes.child(pinned)
                .redirectErrorStream(true)
                .redirectOutput(logOf(member).toFile());
        builder.environment().putAll(environment);
        processes.add(builder.start());
    }

    ProcessHandle process(int member) {
        return processes.get(member).toHandle();
    }

    void requireAlive() throws IOException {
        for (int member = 0; member < processes.size(); member++) {
            if (!processes.get(member).isAlive()) {
                throw new IOException("member " + member + " exited. Its log:\n" + Files.readString(logOf(member)));
            }
        }
    }

    private Path logOf(int member) {
        return folder.resolve("member" + member + ".log");
    }

    @Override
    public void close() throws IOException, InterruptedException {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
        cores.moveHere();
    }
}
