package dev.tidepool.store;

import dev.tidepool.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Replays a log from its newest base for as long as the chain of frames is unbroken. It changes no file. */
final class LogReader {
    /** Far above a segment together with the largest frame. */
    private static final int MOST_FILE_BYTES = 64 << 20;

    private final long logId;
    private final Tables tables;
    private final List<LogPoint> sought;
    private final List<LogPoint> passed = new ArrayList<>();
    private final List<Found> files = new ArrayList<>();
    private final ArrayDeque<Frame> unsynced = new ArrayDeque<>();
    private LogPoint base;
    private LogPoint end;
    private long syncedPosition;
    private boolean mayGoOn;

    /** Starts as an empty log. {@link #passed} answers for the points that are sought. */
    LogReader(long logId, Tables tables, List<LogPoint> sought) {
        this.logId = logId;
        this.tables = tables;
        this.sought = sought;
        base = new LogPoint(0, logId);
        end = base;
    }

    void read(LogFiles disk) {
        record Headed(String name, SegmentHeader header) {}
        var headed = new ArrayList<Headed>();
        for (String name : disk.segments) {
            SegmentHeader header = SegmentHeader.decode(disk.header(name), logId);
            if (header == null) {
                byte[] file = disk.read(name, MOST_FILE_BYTES);
                noteSynced(Frame.highestSyncedPosition(file, 0, logId));
                if (disk.headless().contains(name)) {
                    mayGoOn = true;
                } else {
                    files.add(new Found(name, usableBytes(disk, name, file), false, 0));
                }
            } else {
                headed.add(new Headed(name, header));
                noteSynced(header.syncedPosition());
                base = header.base().position() > base.position() ? header.base() : base;
            }
        }
        reach(base);
        headed.sort(Comparator.comparingLong(file -> file.header.first().position()));
        for (Headed file : headed) {
            byte[] bytes = disk.read(file.name, MOST_FILE_BYTES);
            long endPosition = readSegment(bytes, file.header.first());
            files.add(new Found(file.name, usableBytes(disk, file.name, bytes), true, endPosition));
        }
        mayGoOn |=
                files.stream().anyMatch(file -> file.endPosition() >= end.position() && !disk.isReadable(file.name()));
    }

    /** A file with a bad sector counts as too short to be used again. */
    private static int usableBytes(LogFiles disk, String name, byte[] file) {
        return disk.isReadable(name) ? file.length : 0;
    }

    /** Returns where its last frame ends. */
    private long readSegment(byte[] file, LogPoint first) {
        int offset = SegmentHeader.BYTES;
        LogPoint reached = first;
        Frame frame = Frame.at(file, offset, logId);
        while (frame != null && frame.start().equals(reached)) {
            // Other frames are before the base, or second copies, or follow a frame that a power cut took.
            if (frame.start().equals(end)) {
                replay(frame);
            }
            noteSynced(frame.syncedPosition());
            reached = frame.end();
            offset += frame.bytes().length;
            frame = Frame.at(file, offset, logId);
        }
        noteSynced(Frame.highestSyncedPosition(file, offset, logId));
        return reached.position();
    }

    private void replay(Frame frame) {
        try {
            tables.replay(frame);
        } catch (MalformedException unknown) {
            throw new DiskException(
                    "the log holds a change that only a newer Tidepool can read: " + unknown.getMessage(), unknown);
        }
        unsynced.add(frame);
        reach(frame.end());
    }

    private void reach(LogPoint point) {
        end = point;
        if (sought.contains(point)) {
            passed.add(point);
        }
    }

    private void noteSynced(long position) {
        syncedPosition = Math.max(syncedPosition, position);
        while (!unsynced.isEmpty() && unsynced.peek().end().position() <= syncedPosition) {
            unsynced.poll();
        }
    }

    /** Whether something on the disk proves that the log once had more synced. A torn tail leaves no such proof. */
    boolean damaged() {
        return end.position() < syncedPosition;
    }

    /** Whether more of the log may lie in bytes that cannot be read. */
    boolean mayGoOn() {
        return mayGoOn;
    }

    boolean passed(LogPoint point) {
        return passed.contains(point);
    }

    long logId() {
        return logId;
    }

    Tables tables() {
        return tables;
    }

    LogPoint base() {
        return base;
    }

    LogPoint end() {
        return end;
    }

    /** The last frames, which nothing on the disk shows to be synced. */
    Collection<Frame> unsynced() {
        return unsynced;
    }

    List<Found> files() {
        return files;
    }

    /** A segment file, and where its last frame ends. */
    record Found(String name, int bytes, boolean hasHeader, long endPosition) {}
}
