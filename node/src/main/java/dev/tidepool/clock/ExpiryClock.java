package dev.tidepool.clock;

import dev.tidepool.access.ExpiryTime;
import dev.tidepool.env.Scheduler;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The time by which credentials expire. It is the cluster's, but follows a jump ahead only after an hour: if all clocks
 * are set wrong at once, failovers go on while somebody sets them right. Until the nodes have told their time, it is the
 * later of this machine's and the last that the node knew, so nothing that has expired comes back with a restart.
 * Nor does it if the clocks are set back: see {@link ElapsedSpan}.
 */
public final class ExpiryClock implements ExpiryTime {
    static final long DOUBT_NS = 3_600 * Scheduler.SECOND;

    private static final long US_PER_SECOND = 1_000_000;

    /** The row of {@link Table#NODE} that holds the last known time, in seconds. During a doubt, its length and the machine's time follow. */
    private static final long ROW = 13;

    private static final long SAVE_EVERY_SECONDS = 600;

    private final Scheduler scheduler;
    private final LongSupplier clusterUs;
    private final LongSupplier ownUs;
    private final Store store;
    private final ElapsedSpan elapsed;
    private volatile long nowSeconds;
    private final long savedAtStartSeconds;
    private Runnable onDoubt = () -> {};
    private boolean told;
    private boolean doubting;
    private boolean savedDoubt;
    private long savedSeconds;
    private long offsetUs;
    private long agreedNs;

    /** Both clocks are in microseconds since 1970. The cluster's is 0 while the nodes have not told their time. */
    public ExpiryClock(
            Scheduler scheduler,
            LongSupplier clusterUs,
            LongSupplier ownUs,
            Supplier<Set<Integer>> keyIds,
            Store store) {
        this.scheduler = scheduler;
        this.clusterUs = clusterUs;
        this.ownUs = ownUs;
        this.store = store;
        elapsed = new ElapsedSpan(store, keyIds, scheduler.nowNs());
        byte[] row = store.get(Table.NODE, ROW);
        var in = new WireReader(row == null ? new byte[1] : row);
        savedSeconds = in.varint();
        savedAtStartSeconds = savedSeconds;
        offsetUs = savedSeconds * US_PER_SECOND - scheduler.nowNs() / 1_000;
        savedDoubt = in.hasMore();
        if (savedDoubt) {
            resumeDoubt(in.varint(), in.int64());
        }
        tick();
    }

    /** The time off counts toward the hour. If the machine's clock went back meanwhile, the jump may have been undone. */
    private void resumeDoubt(long lastedUs, long savedAtUs) {
        long offUs = ownUs.getAsLong() - savedAtUs;
        if (offUs >= 0 && lastedUs + offUs < DOUBT_NS / 1_000) {
            share(new SharedDoubt.Doubt(savedSeconds + offUs / US_PER_SECOND, (lastedUs + offUs) * 1_000));
            doubting = true;
        }
    }

    @Override
    public long nowSeconds() {
        return nowSeconds;
    }

    @Override
    public long firstToCome(long fromSeconds) {
        return elapsed.skip(Math.max(fromSeconds, nowSeconds + 1));
    }

    /** The jump ahead that this node has yet to believe, if any. */
    SharedDoubt.@Nullable Doubt doubt() {
        return doubting ? new SharedDoubt.Doubt(nowSeconds, scheduler.nowNs() - agreedNs) : null;
    }

    /** The listener runs once a second while there is a {@link #doubt}. */
    void whileDoubting(Runnable listener) {
        onDoubt = listener;
    }

    /** Takes over the doubt of nodes that saw a jump, which a restarted node cannot tell from its time off. */
    void share(SharedDoubt.Doubt doubt) {
        long nowNs = scheduler.nowNs();
        offsetUs = Math.max(doubt.nowSeconds(), savedAtStartSeconds) * US_PER_SECOND - nowNs / 1_000;
        agreedNs = nowNs - doubt.lastedNs();
        told = true;
    }

    /** The time that this node goes by, in microseconds, or null if no nodes have told it theirs. */
    @Nullable
    Long toldUs() {
        return told ? offsetUs + scheduler.nowNs() / 1_000 : null;
    }

    /** Other nodes have counted more time, as this machine's clocks stood still. That is no jump, and needs no doubt. */
    void catchUp(long othersUs) {
        offsetUs = Math.max(offsetUs, othersUs - scheduler.nowNs() / 1_000);
        nowSeconds = Math.max(nowSeconds, othersUs / US_PER_SECOND);
    }

    private void tick() {
        long nowNs = scheduler.nowNs();
        long toldUs = clusterUs.getAsLong();
        if (toldUs > 0) {
            long toldOffsetUs = toldUs - nowNs / 1_000;
            if (!told || toldOffsetUs <= offsetUs || nowNs - agreedNs >= DOUBT_NS) {
                offsetUs = toldOffsetUs;
            }
            doubting = toldOffsetUs - offsetUs >= 2 * US_PER_SECOND;
            if (doubting) {
                onDoubt.run();
            } else {
                agreedNs = nowNs;
            }
            told = true;
            elapsed.advance(nowNs, toldUs);
        }
        long knownUs = offsetUs + nowNs / 1_000;
        nowSeconds = (told ? knownUs : Math.max(knownUs, ownUs.getAsLong())) / US_PER_SECOND;
        boolean due = doubting != savedDoubt
                || Math.abs(nowSeconds - savedSeconds)
                        >= (doubting ? ElapsedSpan.SAVE_EVERY_NS / Scheduler.SECOND : SAVE_EVERY_SECONDS);
        if (told && due && store.fault() == null) {
            save(nowNs);
        }
        scheduler.after(Scheduler.SECOND, this::tick);
    }

    private void save(long nowNs) {
        savedSeconds = nowSeconds;
        savedDoubt = doubting;
        WireWriter out = new WireWriter().varint(savedSeconds);
        if (doubting) {
            out.varint((nowNs - agreedNs) / 1_000).int64(ownUs.getAsLong());
        }
        store.put(Table.NODE, ROW, out.toArray());
    }
}
