package dev.tidepool.supervisor;

import dev.tidepool.cell.VolumeRecord;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Exposes a disk that went back to an image of the same epoch, which no record can. A copy tells its count only once it
 * is synced. So a peer or a cell that has heard a higher count than the disk holds has proof that the disk went back.
 */
final class Tally {
    /** While neither count changes, and the peer has saved this one, a note only repeats the last. */
    private static final long RESTING_GAP_MS = 60 * Copy.RETRY_MS;

    private final String me;
    private final Store store;
    private final World world;
    private long heard;
    private long heardIn;
    private long peerHas;
    private long changes;
    private long nextSaveMs;
    private long toldMs;
    private long behindIn;
    private long linkedUntilMs;
    private boolean inUse;
    private boolean uncounted;

    /** Whether the count must rise though no block has changed, as a write waits for that. */
    private boolean mustRise;

    private @Nullable Wait wait;

    /** Whether the peer has heard the count that is waited for. */
    private boolean answered;

    /** A write that waits for a count above this one. */
    private record Wait(Progress from, long sinceMs, Runnable done) {}

    Progress saved;

    /** Whether the copy is in use beside a peer, and the last save of its count failed. */
    boolean cannotSave;

    Tally(String me, Progress saved, Store store, World world) {
        this.me = me;
        this.saved = saved;
        this.store = store;
        this.world = world;
    }

    /** Its saves run beside the store's tasks, so that they delay no order. */
    void step(boolean linked, boolean hears, boolean serves, boolean keyless, boolean rests) {
        linkedUntilMs = linked && hears ? world.nowMs() + Silence.USUAL.ms() : linkedUntilMs;
        Progress last = saved.in(epoch());
        String peer = peer();
        inUse = peer != null && (peer.isEmpty() ? serves : linked);
        cannotSave &= inUse && !"".equals(peer);
        if (wait != null && isOver(wait, last)) {
            wait.done.run();
            wait = null;
        }
        if (peer == null) {
            return;
        }
        long gapMs = rests && peerHas >= last.own() ? RESTING_GAP_MS : Copy.RETRY_MS;
        if (!peer.isEmpty() && world.nowMs() - toldMs >= (linked && wait == null ? gapMs : Copy.BEAT_MS)) {
            toldMs = world.nowMs();
            world.send(
                    peer,
                    new Note.Count(
                            store.saved.volume(), epoch(), store.state.size(), last.own(), last.heard(), wait != null));
        }
        long seen = store.state.changes();
        long own = last.own() + (last.own() == 0 || seen != changes || mustRise ? 1 : 0);
        // Unless it is in use no block changes, and an old image must not count its way up to what its peer has heard.
        var next = new Progress(epoch(), peer, own, Math.max(last.heard(), heardIn == epoch() ? heard : 0), keyless);
        if (inUse && (cannotSave || !next.equals(last)) && world.nowMs() >= nextSaveMs) {
            boolean rises = mustRise;
            mustRise = false;
            nextSaveMs = Long.MAX_VALUE;
            world.save(next, rises || wait != null, synced -> {
                nextSaveMs = synced ? 0 : world.nowMs() + Copy.RETRY_MS;
                mustRise |= rises && !synced;
                cannotSave = !synced;
                if (synced) {
                    saved = next;
                    changes = seen;
                    toldMs = own == last.own() ? toldMs : 0;
                }
            });
        }
    }

    /** Runs the task once each copy has a new count, and its peer has saved that. No second task waits behind a first. */
    void raiseBoth(Runnable done) {
        Progress last = saved.in(epoch());
        boolean alone = "".equals(peer());
        if (inUse && (alone || last.heard() != 0) && wait == null) {
            wait = new Wait(last, world.nowMs(), done);
            answered = alone;
            mustRise = true;
        } else {
            done.run();
        }
    }

    /** Whether the counts are about to change, for a write that waits. */
    boolean isRising() {
        return wait != null && world.nowMs() - wait.sinceMs < Copy.RETRY_MS;
    }

    void take(String from, Note.Count count, boolean foreign) {
        if (!foreign && from.equals(peer()) && count.epoch() == epoch()) {
            long before = heardIn == epoch() ? heard : 0;
            mustRise |= count.asks() && count.own() > before;
            heard = Math.max(before, count.own());
            heardIn = epoch();
            peerHas = count.heard();
            uncounted = count.heard() == 0 && (count.size() != 0 || count.asks());
            answered |= wait != null && count.heard() > wait.from.own();
            if (count.heard() > saved.in(epoch()).own() || count.size() > store.state.size()) {
                behindIn = epoch();
            }
        } else if (count.size() != 0) {
            boolean mayBeWhole = !foreign && store.saved.whole() && (store.mustFence || store.isIntact());
            Progress known = store.saved.cluster() == world.cluster() ? saved : Progress.NONE;
            world.send(from, known.answer(from, count, mayBeWhole));
        }
    }

    /** Whether the peer may be whole, and has heard no count in this epoch. Its answer then proves nothing. */
    boolean isUncounted() {
        return uncounted;
    }

    /** Whether the peer has told this process what it has heard in this epoch, and the disk has that much. */
    boolean hasCompared() {
        return heardIn == epoch() && !isBehind();
    }

    /** Whether this process has had the copy in a sealed link, so that it is no folder that has just turned up. */
    boolean wasLinked() {
        return linkedUntilMs != 0;
    }

    /** Whether that was so lately that a peer of release 0.7.0 cannot have taken over for its silence. */
    boolean wasJustLinked() {
        return world.nowMs() < linkedUntilMs;
    }

    /** Whether its peer has shown that this copy has lost blocks. */
    boolean isBehind() {
        return behindIn == epoch();
    }

    private boolean isOver(Wait some, Progress last) {
        boolean risen = answered && last.own() > some.from.own() && (heardIn != epoch() || last.heard() >= heard);
        return risen || !inUse || some.from.epoch() != epoch();
    }

    /** It is empty for an only copy, and null for one that does not count. */
    @Nullable
    String peer() {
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
