package dev.tidepool.health;

import dev.tidepool.store.Store;

/** Tells a disk that has failed, or has long been crawling, from one that had a bad moment. */
final class DiskWatch {

    /** Ten seconds of ticks. The disk turns bad when slow samples lead by this many, and good when they no longer do. */
    private static final int SAMPLES = 25;

    /** A sync waits for a core several times over, so on a starved machine every disk would look slow. */
    private static final int WAITS_FOR_A_CORE = 10;

    private final Store store;
    private final LoadGauge load;
    private int slowLead;
    private boolean crawling;

    DiskWatch(Store store, LoadGauge load) {
        this.load = load;
        this.store = store;
    }

    /** Takes one sample, and returns whether the disk is bad. */
    boolean sample() {
        boolean slow = store.syncLagNs() >= HealthTimes.DISK_CRAWL_NS + WAITS_FOR_A_CORE * load.lateNs();
        slowLead = slow ? Math.min(SAMPLES, slowLead + 1) : Math.max(0, slowLead - 1);
        crawling = slowLead == SAMPLES || (crawling && slowLead > 0);
        return crawling || store.fault() != null;
    }
}
