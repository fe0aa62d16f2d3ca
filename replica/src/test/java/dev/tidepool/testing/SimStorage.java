package dev.tidepool.testing;

import dev.tidepool.env.Scheduler;
import dev.tidepool.store.Doubt;
import dev.tidepool.store.LogStore;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * All that one node keeps from one process to the next: its disk and its mark. To crash the node, kill its scheduler,
 * perhaps call {@link #losePower} or change the disk, and {@link #open} again with a new one.
 */
public final class SimStorage {
    /** Small, so that short runs recycle segments and take checkpoints. */
    public static final int SEGMENT_BYTES = 8 * 1024;

    private final long cluster;
    private final int node;
    private final RandomGenerator random;
    private final SimDisk disk;
    private Doubt nextDoubt = Doubt.NONE;
    private final SimMark mark = new SimMark();

    public SimStorage(long cluster, int node, RandomGenerator random) {
        this.cluster = cluster;
        this.node = node;
        this.random = new SplittableRandom(random.nextLong());
        disk = new SimDisk(this.random);
    }

    /** Throws {@link DiskException} if a fault of the disk keeps the store from starting. */
    public LogStore open(Scheduler process) {
        Doubt shown = nextDoubt;
        nextDoubt = Doubt.NONE;
        var host = new LogStore.Host(disk.attach(process), mark, process, random, SEGMENT_BYTES);
        return LogStore.open(host, cluster, node, () -> {}, (log, end) -> shown);
    }

    /** As the times of real files do, whose signs a start wipes out. */
    public void showNextStart(Doubt doubt) {
        nextDoubt = doubt;
    }

    /** Loses the mark, and some of what was not synced. */
    public void losePower() {
        disk.losePower();
        mark.lose();
    }

    public SimDisk disk() {
        return disk;
    }

    public SimMark mark() {
        return mark;
    }
}
