package dev.tidepool.transport;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Rereads a cluster file or a credential off the loop and hands it to a socket, so that neither needs a restart to change. */
public final class KeyWatcher implements AutoCloseable {
    public static final int EVERY_SECONDS = 2;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(task -> {
        var watcher = new Thread(task, "tidepool-keys");
        watcher.setDaemon(true);
        return watcher;
    });
    private final Path file;
    private final Transport transport;
    private final Consumer<String> log;
    private volatile AccessFile inUse;
    private String lastNews = "";

    /** {@code log} hears once of each change, and of each reason to keep the old keys. */
    @SuppressWarnings("FutureReturnValueIgnored") // It ends only with the loop or this watcher.
    public KeyWatcher(Path file, AccessFile inUse, Transport transport, Consumer<String> log) {
        this.file = file;
        this.inUse = inUse;
        this.transport = transport;
        this.log = log;
        thread.scheduleWithFixedDelay(this::reread, EVERY_SECONDS, EVERY_SECONDS, TimeUnit.SECONDS);
    }

    /** What the socket uses now. It is of the kind that the watcher began with. */
    public AccessFile inUse() {
        return inUse;
    }

    private void reread() {
        try {
            AccessFile read = AccessFile.read(file);
            if (read.clusterId() != inUse.clusterId()) {
                tell("Keeping the old keys: " + file + " is now of another cluster");
            } else if (read.getClass() != inUse.getClass()) {
                tell(
                        "Keeping the old keys: a cluster file and a credential cannot replace each other without a restart");
            } else if (!read.secrets().equals(inUse.secrets())) {
                transport.use(read);
                inUse = read;
                tell("Now using " + read.secrets());
            }
        } catch (IOException e) {
            tell("Keeping the old keys: " + e);
        }
    }

    private void tell(String news) {
        if (!news.equals(lastNews)) {
            lastNews = news;
            log.accept(news);
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
