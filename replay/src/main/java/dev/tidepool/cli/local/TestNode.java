package dev.tidepool.cli.local;

import dev.tidepool.env.Scheduler;
import dev.tidepool.server.disk.DiskStore;
import dev.tidepool.server.disk.FolderOrigin;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link TestCluster}: its process, its disk, and what can be done to them. A step that does not apply,
 * such as restarting a node that runs, does nothing.
 */
public final class TestNode {
    /** A node stops once its sync returns, which a busy disk can hold up. */
    private static final long STOP_TIMEOUT_NS = 10 * Scheduler.SECOND;

    /** Nodes and clients share the cores here, so a thread that is woken must not take the core of the one that woke it. */
    private static final List<String> WITHOUT_PREEMPTING = List.of("chrt", "--batch", "0");

    private final NodeLaunch launch;
    private final Path faultBoard;
    private final Warden warden;
    private final Consumer<String> onCrash;
    private volatile @Nullable Process process;
    private boolean paused;
    private final @Nullable Path traces;
    private int runs;

    /** What it runs until it is upgraded. */
    private @Nullable EarlierRelease earlier;

    TestNode(
            NodeLaunch launch,
            Path faultBoard,
            @Nullable EarlierRelease earlier,
            @Nullable Path traces,
            Warden warden,
            Consumer<String> onCrash) {
        this.traces = traces;
        this.launch = launch;
        this.faultBoard = faultBoard;
        this.earlier = earlier;
        this.warden = warden;
        this.onCrash = onCrash;
    }

    public boolean isRunning() {
        Process current = process;
        return current != null && current.isAlive();
    }

    public synchronized void start() throws IOException {
        if (!isRunning()) {
            ProcessBuilder builder = launch.builder();
            builder.command().add("--fault-board=" + faultBoard);
            // The product's jar cannot obey a board. It stays first, or the archive of its classes would not fit.
            int classPath = builder.command().indexOf("-cp") + 1;
            builder.command()
                    .set(
                            classPath,
                            builder.command().get(classPath)
                                    + File.pathSeparator
                                    + NodeJvm.absolute(System.getProperty("java.class.path")));
            if (earlier != null) {
                earlier.replaceProgram(builder, launch.jvm());
            } else if (traces != null) {
                builder.command()
                        .add("--seat-trace="
                                + Files.createFile(traces.resolve(launch.node().id() + "." + runs++)));
            }
            builder.command().addAll(0, WITHOUT_PREEMPTING);
            Process started = warden.start(builder);
            process = started;
            paused = false;
            var unused = started.onExit().thenRun(() -> {
                if (started.equals(process)) {
                    onCrash.accept(launch.obituary(started.exitValue()));
                }
            });
        }
    }

    public synchronized void startOnSnapshot() throws IOException {
        if (!isRunning()) {
            Folders.replace(launch.data(), snapshotFolder());
            // The files of a disk image keep their inodes, and so show no sign of the restore.
            try (var origin = new FolderOrigin(launch.data())) {
                origin.start();
            }
            start();
        }
    }

    public synchronized void startEmpty() throws IOException {
        if (!isRunning()) {
            Folders.delete(launch.data());
            start();
        }
    }

    /** Stops it with SIGTERM, as an operator would, and starts it on this build. */
    public synchronized void upgrade() throws IOException {
        end(Process::destroy);
        earlier = null;
        start();
    }

    public synchronized void kill() {
        end(Process::destroyForcibly);
    }

    private void end(Consumer<Process> signal) {
        Process doomed = process;
        process = null;
        if (doomed != null) {
            signal.accept(doomed);
            doomed.onExit().join();
        }
    }

    /** As after a reboot, the node finds no mark. */
    public synchronized void cutPower() throws IOException {
        kill();
        Files.deleteIfExists(DiskStore.markPath(
                launch.markFolder(), launch.clusterId(), launch.node().id()));
    }

    public synchronized void pause() {
        signal(Warden.Signal.STOP);
        paused = true;
    }

    public synchronized void resume() {
        signal(Warden.Signal.CONT);
        paused = false;
    }

    /** A running node is held still meanwhile, so that the copy shows one moment, as a disk's snapshot does. */
    public synchronized void snapshot() throws IOException {
        signal(Warden.Signal.STOP);
        try {
            long deadlineNs = System.nanoTime() + STOP_TIMEOUT_NS;
            while (hasMovingThread() && System.nanoTime() - deadlineNs < 0) {
                LockSupport.parkNanos(Scheduler.MS);
            }
            Files.createDirectories(launch.data());
            Folders.replace(snapshotFolder(), launch.data());
        } finally {
            if (!paused) {
                signal(Warden.Signal.CONT);
            }
        }
    }

    private boolean hasMovingThread() {
        Process current = process;
        if (current == null) {
            return false;
        }
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + current.pid() + "/task"))) {
            for (Path thread : threads) {
                if (!Files.readString(thread.resolve("stat")).contains(") T ")) {
                    return true;
                }
            }
            return false;
        } catch (IOException threadEnded) {
            return current.isAlive();
        }
    }

    private void signal(Warden.Signal signal) {
        Process current = process;
        if (current != null) {
            warden.send(signal, current);
        }
    }

    private Path snapshotFolder() {
        return launch.folder().resolve("snapshot");
    }
}
