package dev.tidepool.server.supervisor;

import dev.tidepool.cell.VolumeRecord;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Exposes a disk that went back to an image of the same epoch, which no record can. A copy tells its count only once it
 * is synced. So a peer or a cell that has heard a higher count than the disk holds has proof that the disk went back.
 */
final class Tally {
    private final String me;
    private final Store store;
    private final World world;
    private long heard;
    private long heardIn;
    private long changes;
    private long nextSaveMs;
    private long toldMs;
    private long behindIn;

    Progress saved;

    /** Whether this process has had the copy in a sealed link, so that it is no folder that has just turned up. */
    boolean wasLinked;

    Tally(String me, Progress saved, Store store, World world) {
        this.me = me;
        this.saved = saved;
        this.store = store;
        this.world = world;
    }

    /** Its saves run beside the store's tasks, so that they delay no lease. */
    void step(boolean linked, boolean serves, boolean keyless) {
        wasLinked |= linked;
        String peer = peer();
        if (peer == null) {
            return;
        }
        Progress last = saved.in(epoch());
        if (!peer.isEmpty() && world.nowMs() - toldMs >= (linked ? Copy.RETRY_MS : Copy.BEAT_MS)) {
            toldMs = world.nowMs();
            world.send(
                    peer, new Note.Count(store.saved.volume(), epoch(), store.state.size(), last.own(), last.heard()));
        }
        long seen = store.state.changes();
        long own = last.own() + (last.own() == 0 || seen != changes ? 1 : 0);
        // Unless it is in use no block changes, and an old image must not count its way up to what its peer has heard.
        var next = new Progress(epoch(), peer, own, Math.max(last.heard(), heardIn == epoch() ? heard : 0), keyless);
        if ((peer.isEmpty() ? serves : linked) && !next.equals(last) && world.nowMs() >= nextSaveMs) {
            nextSaveMs = Long.MAX_VALUE;
            world.save(next, synced -> {
                nextSaveMs = synced ? 0 : world.nowMs() + Copy.RETRY_MS;
                if (synced) {
                    saved = next;
                    changes = seen;
                    toldMs = own == last.own() ? toldMs : 0;
                }
            });
        }
    }

    void take(String from, Note.Count count) {
        if (from.equals(peer()) && count.epoch() == epoch()) {
            heard = Math.max(heardIn == epoch() ? heard : 0, count.own());
            heardIn = epoch();
            if (count.heard() > saved.in(epoch()).own() || count.size() > store.state.size()) {
                behindIn = epoch();
            }
        }
    }

    /** Whether a whole peer has shown that this copy has lost blocks. */
    boolean isBehind() {
        return behindIn == epoch();
    }

    /** It is empty for an only copy, and null for one that does not count. */
    private @Nullable String peer() {
        VolumeRecord record = store.saved.record();
        if (!store.whole() || !record.hasCopyOn(me) || store.saved.cluster() != world.cluster()) {
            return null;
        }
        return record.primary().equals(me) ? Objects.requireNonNullElse(record.secondary(), "") : record.primary();
    }

    private long epoch() {
        return store.saved.record().epoch();
    }
}
