package dev.tidepool.supervisor;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.NameHistory;
import org.jspecify.annotations.Nullable;

/**
 * What a server keeps of one volume, in the folder that has the blocks.
 *
 * @param mirror the server that an attach from the record's epoch may name. That server saves its own name here
 * @param firstEpoch of the volume whose blocks these are, or 0 if there are none
 * @param whole whether they include every acknowledged write
 * @param cluster the id of the one that gave the record
 * @param twin is saved only while the agent is stopped
 * @param server whose copy it is. Release 0.7.0 saved neither this nor what follows
 * @param size of the blocks in bytes when they were last whole, or 0 if that is not known, or {@link #UNPROVED}
 * @param partial whether the blocks are those of a copying that has not ended, or a first copy that the cell does not know yet
 * @param wholeUntil the last epoch in which a deposed copy was whole, or 0 once others may have served without it
 * @param kept whether it has writes that the volume went on without. The cell's keys show that only for a time
 * @param besideOld whether it was saved by or beside release 0.7.0, which served without putting the key. The next record settles that
 * @param ancestor the id of the earliest cluster that the volume was restored from, or 0
 * @param lastWhole the last epoch in which it had every write, or 0. It decides nothing, and helps an operator choose
 */
public record Saved(
        String volume,
        VolumeRecord record,
        @Nullable String mirror,
        long firstEpoch,
        boolean whole,
        long cluster,
        @Nullable Twin twin,
        @Nullable String server,
        long size,
        boolean partial,
        long wholeUntil,
        boolean kept,
        boolean besideOld,
        long ancestor,
        long lastWhole) {
    static final String GAINED = """
            {"server": null, "size": %d, "partial": false, "whole_until": 0, "kept": false, "beside_old": true,
             "ancestor": 0, "last_whole": 0}""";

    /**
     * The size of blocks that may be those of no one time. A catch-up has begun on them, or release 0.7.0 left them as not
     * whole, which saved the same for a former copy and a half-made one.
     */
    static final long UNPROVED = -1;

    /** A restore, a recovery or a forced deletion takes its epoch from the time in microseconds, and so skips far more. */
    private static final long MAX_MISSED_EPOCHS = 1 << 16;

    /** The other end of a link that left both copies the same, and that link's ticket. */
    public record Twin(String server, long ticket) {}

    public Saved {
        lastWhole = whole ? record.epoch() : lastWhole;
    }

    /** A state that knows no more of its blocks than whether they are whole. */
    public Saved(
            String volume,
            VolumeRecord record,
            @Nullable String mirror,
            long firstEpoch,
            boolean whole,
            long cluster,
            @Nullable Twin twin) {
        this(
                volume,
                record,
                mirror,
                firstEpoch,
                whole,
                cluster,
                twin,
                null,
                whole || firstEpoch == 0 ? 0 : UNPROVED,
                false,
                0,
                false,
                firstEpoch != 0,
                0,
                0);
    }

    static Saved nothing(String volume) {
        return new Saved(volume, new VolumeRecord(0, "", null), null, 0, false, 0, null);
    }

    /**
     * Whether the name's entry proves that this volume was deleted. No two volumes of a name share an epoch, so a
     * deletion in the record's epoch or a later one was of this volume, or of one that followed its deletion.
     */
    boolean isDeletedBy(NameHistory entry, long entrysCluster) {
        long deletedIn = entry.deletedIn();
        return cluster == entrysCluster && deletedIn >= record.epoch() && !isAnEraBefore(deletedIn);
    }

    boolean isAnEraBefore(long epoch) {
        return epoch - record.epoch() >= MAX_MISSED_EPOCHS;
    }

    /** The last epoch in which it was whole, or 0. */
    long wholeIn() {
        return whole ? record.epoch() : wholeUntil;
    }

    /** Whether the blocks are partial and were never in use. Those of a catch-up were, and may be all that is left. */
    boolean isUnfinished() {
        return partial && size != UNPROVED;
    }

    /** It may lack writes. Its blocks are still its newest, from {@link #lastWhole} unless somebody put others there. */
    Saved asFormer() {
        return withBlocks(firstEpoch, false, size, partial, kept, lastWhole);
    }

    Saved asTorn() {
        return withBlocks(firstEpoch, false, UNPROVED, true, kept, 0);
    }

    Saved withBlocks(long first, boolean all) {
        return withBlocks(first, all, size, partial, kept, 0);
    }

    Saved withPartialBlocks(long first) {
        return withBlocks(first, false, 0, true, false, 0);
    }

    Saved withWholeBlocks(long first, long bytes) {
        return withBlocks(first, true, bytes, false, false, 0);
    }

    Saved asPartial() {
        return with(mirror, twin, true, kept);
    }

    Saved asKept() {
        return with(mirror, twin, partial, true);
    }

    Saved withMirror(String other) {
        return with(other, twin, partial, kept);
    }

    Saved withTwin(@Nullable Twin other) {
        return with(mirror, other, partial, kept);
    }

    /** Any change of what is known of the blocks ends {@link #wholeUntil}. */
    private Saved withBlocks(long first, boolean all, long bytes, boolean isPartial, boolean isKept, long lastAll) {
        return new Saved(
                volume, record, mirror, first, all, cluster, twin, server, bytes, isPartial, 0, isKept, besideOld,
                ancestor, lastAll);
    }

    private Saved with(@Nullable String itsMirror, @Nullable Twin itsTwin, boolean isPartial, boolean isKept) {
        return new Saved(
                volume,
                record,
                itsMirror,
                firstEpoch,
                whole,
                cluster,
                itsTwin,
                server,
                size,
                isPartial,
                wholeUntil,
                isKept,
                besideOld,
                ancestor,
                lastWhole);
    }
}
