package dev.tidepool.store;

import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import org.jspecify.annotations.Nullable;

/** Pre-writes spare segments, in small steps that keep out of the way of the callers' syncs. */
final class SpareMaker {
    private static final int QUIET_STEPS_IN_SEGMENT = 4;

    /** A busy log gets a spare only if it has none, and slowly. If it outruns this pace, it appends to new files. */
    private static final int BUSY_STEPS_IN_SEGMENT = 16;

    private final Scheduler scheduler;
    private final Disk disk;
    private final Segments segments;
    private final GroupCommit commits;
    private @Nullable String unfinished;
    private int writtenBytes;
    private boolean working;

    SpareMaker(Scheduler scheduler, Disk disk, Segments segments, GroupCommit commits) {
        this.scheduler = scheduler;
        this.disk = disk;
        this.segments = segments;
        this.commits = commits;
    }

    /** Starts work if a spare is missing. Called after every commit. */
    void wake() {
        if (!working && wanted()) {
            working = true;
            scheduler.after(commits.quiet() ? StoreTimes.STEP_EVERY_NS : StoreTimes.BUSY_STEP_EVERY_NS, this::step);
        }
    }

    private boolean wanted() {
        return segments.spares() < segments.sparesWanted() && commits.fault() == null;
    }

    private void rest() {
        working = false;
        wake();
    }

    private void step() {
        if (!wanted() || (!commits.quiet() && segments.spares() > 0)) {
            rest();
            return;
        }
        String name = unfinished == null ? segments.newName() : unfinished;
        unfinished = name;
        int steps = commits.quiet() ? QUIET_STEPS_IN_SEGMENT : BUSY_STEPS_IN_SEGMENT;
        int length = Math.min(segments.segmentBytes() / steps, segments.segmentBytes() - writtenBytes);
        disk.prewrite(name, writtenBytes, length, failure -> {
            writtenBytes += length;
            if (failure != null || writtenBytes == segments.segmentBytes()) {
                segments.offer(name, failure == null);
                unfinished = null;
                writtenBytes = 0;
            }
            // A missing spare only costs speed. If the disk is really failing, the log's own writes will say so.
            scheduler.after(failure == null ? 0 : Pauses.CHORE_RETRY_NS, this::rest);
        });
    }
}
