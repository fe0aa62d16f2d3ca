package dev.tidepool.store;

import dev.tidepool.env.Invariant;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Turns changes into frames, writes and syncs them, and keeps the mark level with both.
 *
 * <p>A frame stays in memory until it is synced. After a failed write or sync, the kernel may show bytes that it will
 * never save, so those frames are written again to another file. Every start does the same with the frames that it
 * recovered, as the process before may have died in that state.
 */
final class LogWriter {
    private static final int USUAL_FRAME_BYTES = 256;

    private final Disk disk;
    private final Mark mark;
    private final Segments segments;
    private final RandomGenerator random;
    private final long logId;
    private final int incarnation;
    private final ArrayDeque<Frame> unsynced = new ArrayDeque<>();
    private final ArrayDeque<Frame> unwritten = new ArrayDeque<>();
    private WireWriter changes = new WireWriter(USUAL_FRAME_BYTES);
    private LogPoint base;
    private LogPoint sealed;
    private LogPoint written;
    private LogPoint synced;
    private long retiredPosition = -1;
    private boolean syncing;
    private @Nullable DiskException failure;

    LogWriter(Disk disk, Mark mark, Segments segments, LogReader recovered, int incarnation, RandomGenerator random) {
        this.disk = disk;
        this.mark = mark;
        this.segments = segments;
        this.random = random;
        this.incarnation = incarnation;
        logId = recovered.logId();
        base = recovered.base();
        sealed = recovered.end();
        unsynced.addAll(recovered.unsynced());
        synced = unsynced.isEmpty() ? sealed : unsynced.peek().start();
        written = synced;
    }

    void append(int table, long key, byte @Nullable [] value) {
        Tables.encode(changes, table, key, value);
    }

    int unsealedBytes() {
        return changes.size();
    }

    /** Ends the frame under way, even if it is empty. */
    LogPoint seal() {
        Frame frame = Frame.of(logId, sealed, random.nextLong(), synced.position(), changes.toArray());
        changes = new WireWriter(USUAL_FRAME_BYTES);
        sealed = frame.end();
        unsynced.add(frame);
        unwritten.add(frame);
        return sealed;
    }

    /** Writes all changes so far, unless the disk has failed. */
    void write() {
        if (changes.size() > 0) {
            seal();
        }
        if (failure != null || unwritten.isEmpty()) {
            return;
        }
        try {
            while (!unwritten.isEmpty()) {
                segments.write(unwritten.remove(), base, synced.position());
            }
        } catch (DiskException failed) {
            failure = failed;
            return;
        }
        written = sealed;
        raiseMark();
    }

    /** Syncs what is written. {@code then} runs whether or not that works. */
    void sync(Runnable then) {
        Invariant.check(!syncing && failure == null, "a sync must not overlap another, or follow a failure");
        LogPoint target = written;
        long basePosition = segments.writtenBasePosition();
        syncing = true;
        disk.sync(failed -> {
            syncing = false;
            if (failed == null) {
                reachSynced(target, basePosition);
            } else {
                failure = failed;
            }
            then.run();
        });
    }

    /** Tries once to get over a failure. {@code then} runs whether or not that works. */
    void mend(Runnable then) {
        Invariant.check(!syncing, "mending must not overlap a sync");
        LogPoint target = sealed;
        try {
            rewriteUnsynced();
        } catch (DiskException failed) {
            endMending(failed, target, 0, then);
            return;
        }
        long basePosition = segments.writtenBasePosition();
        syncing = true;
        disk.sync(failed -> endMending(failed, target, basePosition, then));
    }

    private void endMending(@Nullable DiskException failed, LogPoint target, long basePosition, Runnable then) {
        syncing = false;
        failure = failed;
        if (failed == null) {
            written = target;
            reachSynced(target, basePosition);
        } else {
            segments.undoRestart();
        }
        then.run();
    }

    /** Saves all that was recovered or sealed, and waits for it, or else begins as failed. Only for start-up. */
    void begin() {
        try {
            rewriteUnsynced();
            disk.syncNow();
        } catch (DiskException failed) {
            segments.undoRestart();
            failure = failed;
            return;
        }
        written = sealed;
        reachSynced(sealed, base.position());
    }

    private void rewriteUnsynced() {
        Invariant.check(!unsynced.isEmpty(), "a new segment needs a frame");
        unwritten.clear();
        segments.restart();
        for (Frame frame : unsynced) {
            segments.write(frame, base, synced.position());
        }
    }

    private void reachSynced(LogPoint target, long basePosition) {
        synced = target;
        raiseMark();
        while (!unsynced.isEmpty() && unsynced.peek().end().position() <= target.position()) {
            unsynced.remove();
        }
        if (basePosition > retiredPosition) {
            retiredPosition = basePosition;
            segments.retireUpTo(basePosition);
        }
    }

    private void raiseMark() {
        mark.set(new Mark.Level(incarnation, incarnation, synced, written));
    }

    /** Lets replay begin at a point that a synced copy of every row follows. The next sync frees the files before. */
    void rebase(LogPoint point) {
        base = point;
        seal();
    }

    LogPoint sealed() {
        return sealed;
    }

    long writtenPosition() {
        return written.position();
    }

    long syncedPosition() {
        return synced.position();
    }

    long unsyncedBytes() {
        return sealed.position() - synced.position();
    }

    boolean syncing() {
        return syncing;
    }

    @Nullable
    DiskException failure() {
        return failure;
    }
}
