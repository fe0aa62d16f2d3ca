package dev.tidepool.transport;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Rereads a cluster file or a credential off the loop and hands it to a socket, so that neither needs a restart to change. */
public final class KeyWatcher implements AutoCloseable {
    public static final int EVERY_SECONDS = 2;

    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(Daemons.named("tidepool-keys"));
    private final Path file;
    private final Transport transport;
    private final Consumer<String> log;
    private final UnaryOperator<AccessFile> choice;
    private volatile AccessFile inUse;
    private AccessFile latest;
    private String lastObjection = "";

    /** {@code log} hears once of each change, and of each reason to keep the old keys. */
    public KeyWatcher(Path file, AccessFile inUse, Transport transport, Consumer<String> log) {
        this(file, inUse, transport, log, UnaryOperator.identity());
    }

    /** In each round {@code choice} is shown the file's last usable content, and says what to use. It may block. */
    @SuppressWarnings("FutureReturnValueIgnored") // It ends only with the loop or this watcher.
    public KeyWatcher(
            Path file, AccessFile inUse, Transport transport, Consumer<String> log, UnaryOperator<AccessFile> choice) {
        this.file = file;
        this.inUse = inUse;
        this.latest = inUse;
        this.transport = transport;
        this.log = log;
        this.choice = choice;
        thread.scheduleWithFixedDelay(this::review, EVERY_SECONDS, EVERY_SECONDS, TimeUnit.SECONDS);
    }

    /** What the socket uses now. It is of the kind that the watcher began with. */
    public AccessFile inUse() {
        return inUse;
    }

    private void review() {
        String objection = reread();
        if (!objection.isEmpty() && !objection.equals(lastObjection)) {
            log.accept("Keeping the old keys: " + objection);
        }
        lastObjection = objection;
        try {
            AccessFile chosen = choice.apply(latest);
            if (!chosen.secrets().equals(inUse.secrets())) {
                transport.use(chosen);
                inUse = chosen;
                log.accept("Now using " + chosen.secrets());
            }
        } catch (RejectedExecutionException loopIsFull) {
            // Thrown on, it would end all further rounds.
        }
    }

    /** Returns why the file cannot be used, or nothing. */
    private String reread() {
        AccessFile read;
        try {
            read = AccessFile.read(file);
        } catch (IOException e) {
            return e.toString();
        }
        if (read.clusterId() != inUse.clusterId()) {
            return file + " is now of another cluster";
        }
        if (read.getClass() != inUse.getClass()) {
            return "a cluster file and a credential cannot replace each other without a restart";
        }
        if (inUse instanceof CredentialFile own && own.isOfServer(own.name()) && !read.isOfServer(own.name())) {
            return file + " is now " + read.secrets() + ", and this is server " + own.name();
        }
        latest = read;
        return "";
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
