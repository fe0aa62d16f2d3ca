package dev.tidepool.store;

import dev.tidepool.env.Invariant;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Turns changes into frames, writes and syncs them, and keeps the mark level with that.
 *
 * <p>A frame stays in memory until it is synced. After a failed write or sync, the kernel may show bytes that it will
 * never save, so those frames are written again to another file. Every start does the same with the frames that it
 * recovered, as the process before may have died in that state.
 */
final class LogWriter {
    private final Disk disk;
    private final Mark mark;
    private final Segments segments;
    private final RandomGenerator random;
    private final long logId;
    private final int incarnation;
    private final ArrayDeque<Frame> unsynced = new ArrayDeque<>();
    private final ArrayDeque<Frame> unqueued = new ArrayDeque<>();
    private final WireWriter changes = new WireWriter();
    private LogPoint base;
    private LogPoint sealed;
    private LogPoint queued;
    private LogPoint synced;
    private long retiredPosition = -1;
    private long exposedPosition;
    private boolean syncing;
    private @Nullable DiskException failure;
    private @Nullable Loss loss;

    /**
     * No start could read the log, until a checkpoint that begins at {@code position} or later has ended.
     *
     * @param confirmedPosition how much was synced before
     */
    record Loss(String message, long position, long confirmedPosition) {}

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
        queued = synced;
    }

    void append(int table, long key, byte @Nullable [] value) {
        Tables.encode(changes, table, key, value);
    }

    int unsealedBytes() {
        return changes.size();
    }

    /** Ends the frame under way, even if it is empty. */
    LogPoint seal() {
        Frame frame = Frame.of(logId, sealed, LogPoint.stampIn(logId, random.nextLong()), synced.position(), changes);
        changes.clear();
        sealed = frame.end();
        unsynced.add(frame);
        unqueued.add(frame);
        return sealed;
    }

    /** Hands all changes so far to the disk's queue, unless the disk has failed. */
    void queue() {
        if (changes.size() > 0) {
            seal();
        }
        if (failure == null) {
            Invariant.check(
                    (unqueued.isEmpty() ? sealed : unqueued.peek().start()).position() == queued.position(),
                    "a frame was never handed to the disk");
            while (!unqueued.isEmpty()) {
                segments.write(unqueued.remove(), base, synced.position());
            }
            queued = sealed;
        }
    }

    /** Until the log is synced up to here, the mark names a point that no log passes. */
    void expose(long position) {
        boolean wasCovered = exposedPosition <= synced.position();
        exposedPosition = position;
        if (wasCovered && position > synced.position()) {
            raiseMark();
        }
    }

    /** Writes and syncs what is queued. {@code then} runs whether or not that works. */
    void sync(Runnable then) {
        Invariant.check(!syncing && failure == null, "a sync must not overlap another, or follow a failure");
        LogPoint target = queued;
        long basePosition = segments.writtenBasePosition();
        syncing = true;
        disk.sync(target.position(), failed -> {
            syncing = false;
            if (failed == null) {
                reachSynced(target, basePosition);
            } else {
                fail(failed);
            }
            then.run();
        });
    }

    /** Tries once to get over a failure. {@code then} runs whether or not that works. */
    void mend(Runnable then) {
        Invariant.check(!syncing, "mending must not overlap a sync");
        LogPoint target = sealed;
        rewriteUnsynced();
        long basePosition = segments.writtenBasePosition();
        syncing = true;
        disk.sync(target.position(), failed -> {
            syncing = false;
            if (failed == null) {
                failure = null;
                reachSynced(target, basePosition);
            } else {
                fail(failed);
                segments.undoRestart();
            }
            then.run();
        });
    }

    /** Saves all that was recovered or sealed, and waits for it, or else begins as failed. Only for start-up. */
    void begin() {
        rewriteUnsynced();
        try {
            disk.syncNow();
        } catch (DiskException failed) {
            segments.undoRestart();
            fail(failed);
            return;
        }
        reachSynced(sealed, base.position());
    }

    private void fail(DiskException failed) {
        failure = failed;
        if (failed instanceof LostFileException) {
            loss = new Loss(String.valueOf(failed.getMessage()), sealed.position(), confirmedPosition());
        }
    }

    private void rewriteUnsynced() {
        Invariant.check(!unsynced.isEmpty(), "a new segment needs a frame");
        Invariant.check(
                unsynced.getFirst().start().position() == synced.position(), "a frame was let go before its sync");
        disk.abandonWrites();
        unqueued.clear();
        segments.restart();
        for (Frame frame : unsynced) {
            segments.write(frame, base, synced.position());
        }
        queued = sealed;
    }

    private void reachSynced(LogPoint target, long basePosition) {
        Invariant.check(target.position() >= synced.position(), "the synced part of the log shrank");
        Invariant.check(basePosition <= target.position(), "files are freed before their rows are synced elsewhere");
        synced = target;
        if (loss != null && basePosition >= loss.position()) {
            loss = null;
        }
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
        LogPoint exposed = exposedPosition > synced.position() ? new LogPoint(exposedPosition, 0) : synced;
        mark.set(new Mark.Level(incarnation, incarnation, synced, exposed));
    }

    /** Lets replay begin at a point that a synced copy of every row follows. The next sync frees the files before. */
    void rebase(LogPoint point) {
        Invariant.check(
                base.position() <= point.position() && point.position() <= synced.position(),
                "replay would begin outside the synced log");
        base = point;
        seal();
    }

    LogPoint sealed() {
        return sealed;
    }

    long syncedPosition() {
        return synced.position();
    }

    /** How much of the log the next start would read. */
    long confirmedPosition() {
        return loss == null ? synced.position() : loss.confirmedPosition();
    }

    @Nullable
    Loss loss() {
        return loss;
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
