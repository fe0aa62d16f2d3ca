package dev.tidepool.clock;

import dev.tidepool.env.Scheduler;
import java.util.function.LongSupplier;

/**
 * The time by which credentials expire. It is the cluster's, but follows a jump ahead only after an hour: if all clocks
 * are set wrong at once, failovers go on while somebody sets them right.
 */
public final class ExpiryClock implements LongSupplier {
    static final long DOUBT_NS = 3_600 * Scheduler.SECOND;

    private static final long US_PER_SECOND = 1_000_000;

    private final Scheduler scheduler;
    private final LongSupplier clusterUs;
    private long nowSeconds;
    private long offsetUs;
    private long agreedNs;

    /** {@code clusterUs} is in microseconds since 1970, or 0 while the nodes have not told their time. */
    public ExpiryClock(Scheduler scheduler, LongSupplier clusterUs) {
        this.scheduler = scheduler;
        this.clusterUs = clusterUs;
        scheduler.soon(this::tick);
    }

    /** In seconds since 1970, or 0 while it is not known. */
    @Override
    public long getAsLong() {
        return nowSeconds;
    }

    private void tick() {
        long nowNs = scheduler.nowNs();
        long toldUs = clusterUs.getAsLong();
        if (toldUs > 0) {
            long toldOffsetUs = toldUs - nowNs / 1_000;
            if (nowSeconds == 0 || toldOffsetUs <= offsetUs || nowNs - agreedNs >= DOUBT_NS) {
                offsetUs = toldOffsetUs;
            }
            if (toldOffsetUs - offsetUs < 2 * US_PER_SECOND) {
                agreedNs = nowNs;
            }
            nowSeconds = (offsetUs + nowNs / 1_000) / US_PER_SECOND;
        }
        scheduler.after(Scheduler.SECOND, this::tick);
    }
}
