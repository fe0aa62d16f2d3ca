package dev.tidepool.server;

import dev.tidepool.env.FaultHandler;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import org.slf4j.Logger;

/** Counts the bugs that a node contains, and logs the first few of each minute. It runs on the node's loop. */
final class FaultLog implements FaultHandler {
    private static final int LINES_PER_PERIOD = 10;

    private final Scheduler scheduler;
    private final Logger log;
    private long count;
    private int inPeriod;

    FaultLog(Scheduler scheduler, Logger log) {
        this.scheduler = scheduler;
        this.log = log;
    }

    @Override
    public void contain(String consequence, Throwable fault) {
        count++;
        if (inPeriod++ == 0) {
            scheduler.after(Pauses.REPORT_AGAIN_NS, this::endPeriod);
        }
        if (inPeriod <= LINES_PER_PERIOD) {
            log.error("A bug was contained: {}", consequence, fault);
        }
    }

    long count() {
        return count;
    }

    private void endPeriod() {
        if (inPeriod > LINES_PER_PERIOD) {
            log.error("A bug was contained {} more times in the last minute", inPeriod - LINES_PER_PERIOD);
        }
        inPeriod = 0;
    }
}
