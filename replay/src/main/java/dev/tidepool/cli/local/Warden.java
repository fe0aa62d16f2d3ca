package dev.tidepool.cli.local;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The shell process of {@code warden.sh}, which signals nodes and cleans up after them. Thread-safe. */
final class Warden implements AutoCloseable {
    private final Process shell;
    private final Writer orders;
    private final BufferedReader replies;

    /** What Java cannot send by itself. */
    enum Signal {
        STOP,
        CONT
    }

    Warden(List<Path> foldersToRemove) throws IOException {
        // A session of its own, so that it survives a signal to its owner's whole process group.
        var command = new ArrayList<>(List.of("setsid", "bash", "-c", Resources.text("warden.sh"), "tidepool-warden"));
        foldersToRemove.forEach(folder -> command.add(folder.toString()));
        shell = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        orders = shell.outputWriter();
        replies = shell.inputReader();
    }

    /** Starts a node. The warden lets go of it when it ends, since its id may then be given to a stranger. */
    Process start(ProcessBuilder node) throws IOException {
        Process process = node.start();
        if (!order("watch", process)) {
            process.destroyForcibly();
        }
        var unused = process.onExit().thenRun(() -> order("release", process));
        return process;
    }

    void send(Signal signal, Process process) {
        order(signal.name(), process);
    }

    private synchronized boolean order(String verb, Process process) {
        try {
            orders.write(verb + " " + process.pid() + "\n");
            orders.flush();
            return replies.readLine() != null;
        } catch (IOException closed) {
            return false;
        }
    }

    /** Returns when the nodes are killed and the folders gone. */
    @Override
    public void close() throws IOException {
        synchronized (this) {
            orders.close();
        }
        // Not under the lock: dying nodes would then block every thread of the pool that reports the shell's own end.
        shell.onExit().join();
    }
}
