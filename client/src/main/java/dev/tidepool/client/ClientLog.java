package dev.tidepool.client;

import dev.tidepool.rpc.Denial;
import dev.tidepool.transport.Daemons;
import dev.tidepool.volumes.Rollback;
import java.lang.System.Logger.Level;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The program's logger may block, so it is called on another thread. Lines are dropped once too many wait. */
final class ClientLog {
    private static final int MAX_LINES = 256;
    private static final System.Logger LOG = System.getLogger(TidepoolClient.class.getName());

    /** It has no thread while there is nothing to write. */
    private static final Executor WRITER = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_LINES),
            Daemons.named("tidepool-client-log"),
            new ThreadPoolExecutor.DiscardPolicy());

    private ClientLog() {}

    static void refused(Denial why) {
        log(Level.WARNING, "A node refuses this client's credential or cluster file, as " + why.because());
    }

    static void rolledBack(Rollback rollback) {
        log(Level.ERROR, "The cluster has forgotten a decision. This client " + rollback.sentence());
    }

    static void log(Level level, String line) {
        log(level, line, null);
    }

    static void log(Level level, String line, @Nullable Throwable cause) {
        try {
            WRITER.execute(() -> LOG.log(level, line, cause));
        } catch (OutOfMemoryError noThread) {
            // The line waits in the queue, for the thread that a later one starts.
        }
    }
}
