package dev.tidepool.server.log;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;

/** Hands lines to a thread of their own. While the queue is full it drops them, and afterwards says how many. */
public final class LogQueue extends AsyncAppender {
    static final int MAX_LINES = 1_024;

    private static final int DRAIN_MS = 1_000;
    private static final AtomicLong DROPPED = new AtomicLong();

    private long untold;

    public LogQueue() {
        setQueueSize(MAX_LINES);
        setNeverBlock(true);
        setDiscardingThreshold(0);
        setMaxFlushTime(DRAIN_MS);
    }

    /** How many lines this process has dropped. */
    public static long dropped() {
        return DROPPED.get();
    }

    /** Gives the queued lines a second to be written, and ends the log. Call it just before the process ends. */
    public static synchronized void drain() {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
    }

    @Override
    protected synchronized void append(ILoggingEvent line) {
        if (getRemainingCapacity() < (untold > 0 ? 2 : 1)) {
            untold++;
            DROPPED.incrementAndGet();
            return;
        }
        if (untold > 0) {
            var logger = ((LoggerContext) getContext()).getLogger(LogQueue.class);
            String notice = "Lines dropped while the log's reader was stalled: " + untold;
            super.append(new LoggingEvent(LogQueue.class.getName(), logger, Level.WARN, notice, null, null));
            untold = 0;
        }
        super.append(line);
    }
}
