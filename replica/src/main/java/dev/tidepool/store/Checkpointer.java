package dev.tidepool.store;

import dev.tidepool.env.Alarm;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the log. A checkpoint copies every row to the log's end, a few at a time and mixed with new changes. Each
 * copy is the row as it is then, so replay from where the pass began gives the same tables, and older files can go.
 */
final class Checkpointer {
    /** A checkpoint runs in quiet times once the log is this many times the size of the rows, plus the slack. */
    private static final int DUE_RATIO = 2;

    /** From here on it also runs while callers are busy, and so may slow them. */
    private static final int URGENT_RATIO = 3;

    private static final int SLACK_SEGMENTS = 4;

    /** An urgent pass copies this much for each byte that callers log, so it always ends. */
    private static final int COPIED_PER_CHANGED_BYTE = 2;

    /** Votes wait behind the copies. So a pass goes further only as callers' writes drive it, and a backlog slows those. */
    private static final int MOST_AHEAD_BYTES = 128 << 10;

    private static final int STEPS_IN_SEGMENT = 8;
    private static final int ROWS_AT_ONCE = 4;

    private final Scheduler scheduler;
    private final Tables tables;
    private final Segments segments;
    private final LogWriter log;
    private final GroupCommit commits;
    private @Nullable Pass pass;
    private final Alarm nextStep = new Alarm(this::step);
    private long freeBytes = Long.MAX_VALUE;
    private long changedBytesAtLastPass = -1;

    /** The files that the last pass freed are still counted until the log is synced up to here. */
    private long rebasedPosition;

    Checkpointer(Scheduler scheduler, Tables tables, Segments segments, LogWriter log, GroupCommit commits) {
        this.scheduler = scheduler;
        this.tables = tables;
        this.segments = segments;
        this.log = log;
        this.commits = commits;
    }

    /** Does whatever is next. Called after every commit. */
    void wake() {
        if (pass != null && pass.endPosition != 0) {
            if (log.syncedPosition() >= pass.endPosition) {
                log.rebase(pass.start);
                rebasedPosition = log.sealed().position();
                pass = null;
                commits.syncUpTo(rebasedPosition);
            }
        } else if (pass != null || due()) {
            nextStep.after(scheduler, StoreTimes.STEP_EVERY_NS);
        }
    }

    void noteFreeBytes(long bytes) {
        freeBytes = bytes;
    }

    /** A pass frees nothing until it ends, so one that cannot end would only take the room that votes have left. */
    private boolean fits() {
        return tables.liveBytes() - (long) segments.spares() * segments.segmentBytes() < freeBytes;
    }

    private boolean due() {
        return log.syncedPosition() >= rebasedPosition
                && fits()
                && (log.loss() != null || (exceeds(DUE_RATIO) && commits.changedBytes() != changedBytesAtLastPass));
    }

    private boolean exceeds(int ratio) {
        return segments.bytesInUse() > ratio * tables.liveBytes() + (long) SLACK_SEGMENTS * segments.segmentBytes();
    }

    private void step() {
        if (commits.writeFault() != null || (pass == null && !due())) {
            return;
        }
        if (!commits.quiet() && !exceeds(URGENT_RATIO) && log.loss() == null) {
            if (pass != null) {
                pass.forgiveDebt();
            }
            nextStep.after(scheduler, StoreTimes.STEP_EVERY_NS);
            return;
        }
        if (pass == null) {
            changedBytesAtLastPass = commits.changedBytes();
            pass = new Pass(log.sealed());
        }
        if (isAheadOfDisk() && pass.debtBytes() <= 0 && log.loss() == null) {
            commits.syncAll(); // The commit after that sync wakes the pass.
            return;
        }
        if (pass.copySome()) {
            if (isAheadOfDisk()) {
                commits.syncAll();
            }
            nextStep.after(scheduler, pass.debtBytes() > 0 ? Pauses.SLICE_NS : StoreTimes.STEP_EVERY_NS);
        } else {
            pass.endPosition = log.seal().position();
            commits.syncUpTo(pass.endPosition);
        }
    }

    private boolean isAheadOfDisk() {
        return log.unsyncedBytes() + log.unsealedBytes() >= MOST_AHEAD_BYTES;
    }

    private final class Pass {
        final LogPoint start;
        int table;
        long cursor;
        long copiedBytes;
        long forgivenBytes;

        /** 0 until every row is copied. */
        long endPosition;

        Pass(LogPoint start) {
            this.start = start;
            forgiveDebt();
        }

        long debtBytes() {
            return COPIED_PER_CHANGED_BYTE * commits.changedBytes() - copiedBytes - forgivenBytes;
        }

        void forgiveDebt() {
            forgivenBytes += debtBytes();
        }

        /** Returns whether rows are left. */
        boolean copySome() {
            long enough = copiedBytes + segments.segmentBytes() / STEPS_IN_SEGMENT;
            while (table < Tables.COUNT && copiedBytes < enough) {
                cursor = tables.rows(table).scan(cursor, ROWS_AT_ONCE, (key, value) -> {
                    commits.append(table, key, value);
                    copiedBytes += Tables.rowBytes(value);
                });
                table += cursor == 0 ? 1 : 0;
            }
            return table < Tables.COUNT;
        }
    }
}
