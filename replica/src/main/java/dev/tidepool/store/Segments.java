package dev.tidepool.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The files of the log: those in use, and pre-written spares, which sync faster because they need not grow. */
final class Segments {
    private static final String PREFIX = LogStore.SEGMENT_PREFIX;

    /** One spare is kept for every 4 segments' worth of rows, up to this many: enough for a storm of failovers. */
    private static final int MOST_SPARES_PREPARED = 16;

    /** Retired files are kept as further spares up to this many, and then deleted. */
    private static final int MOST_EXTRA_SPARES = 4;

    private final Disk disk;
    private final long logId;
    private final int segmentBytes;
    private final Tables tables;
    private final List<Segment> inUse = new ArrayList<>();
    private final ArrayDeque<String> spares = new ArrayDeque<>();
    private @Nullable Segment current;
    private long lastNumber;
    private long bytesInUse;
    private int inUseAtRestart;

    /** @param earlierFiles the names that are, or lately were, in the folder */
    Segments(Disk disk, long logId, int segmentBytes, Tables tables, List<String> earlierFiles) {
        this.disk = disk;
        this.logId = logId;
        this.segmentBytes = segmentBytes;
        this.tables = tables;
        lastNumber = earlierFiles.stream()
                .filter(Segments::isSegment)
                .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
                .max()
                .orElse(0);
    }

    static boolean isSegment(String name) {
        return name.matches(PREFIX + "[0-9]{1,18}");
    }

    int segmentBytes() {
        return segmentBytes;
    }

    /** Takes over a file that was found at start-up. */
    void adopt(LogReader.Found file) {
        if (file.hasHeader()) {
            var segment = new Segment(file.name(), false);
            segment.endPosition = file.endPosition();
            segment.fileBytes = file.bytes();
            inUse.add(segment);
            bytesInUse += segment.cost();
        } else {
            offer(file.name(), file.bytes() >= segmentBytes);
        }
    }

    /** Writes a frame, in a new segment with this base and synced position if the current one will not do. */
    void write(Frame frame, LogPoint base, long syncedPosition) {
        Segment segment = current;
        if (segment == null || !segment.suits(frame, base)) {
            String spare = spares.poll();
            segment = new Segment(spare == null ? newName() : spare, spare != null);
            segment.basePosition = base.position();
            current = segment;
            inUse.add(segment);
            bytesInUse += segment.cost();
            segment.append(new SegmentHeader(frame.start(), base, syncedPosition).encode(logId));
        }
        segment.endPosition = frame.end().position();
        segment.append(frame.bytes());
    }

    /** Leaves the current file for good, as its end cannot be trusted. */
    void restart() {
        current = null;
        inUseAtRestart = inUse.size();
    }

    /** Deletes the files begun since {@link #restart}, so that failed tries take no room. */
    void undoRestart() {
        current = null;
        while (inUse.size() > inUseAtRestart) {
            Segment failed = inUse.remove(inUse.size() - 1);
            bytesInUse -= failed.cost();
            disk.delete(failed.name);
        }
    }

    /** The base that the newest header names. Once that is synced, pass it to {@link #retireUpTo}. */
    long writtenBasePosition() {
        return Objects.requireNonNull(current).basePosition;
    }

    void retireUpTo(long basePosition) {
        inUse.removeIf(segment -> {
            boolean retired = segment.endPosition <= basePosition;
            if (retired) {
                bytesInUse -= segment.cost();
                offer(segment.name, segment.fileBytes >= segmentBytes - scrapBytes());
            }
            return retired;
        });
    }

    long bytesInUse() {
        return bytesInUse;
    }

    int spares() {
        return spares.size();
    }

    int sparesWanted() {
        return (int) Math.min(MOST_SPARES_PREPARED, 1 + tables.liveBytes() / (4L * segmentBytes));
    }

    String newName() {
        return PREFIX + ++lastNumber;
    }

    /** Keeps an unused file as a spare, or deletes it. */
    void offer(String name, boolean prewritten) {
        if (prewritten && spares.size() < sparesWanted() + MOST_EXTRA_SPARES) {
            spares.add(name);
        } else {
            disk.delete(name);
        }
    }

    /** At most this much of a segment is left unused. A frame that would waste more makes the file longer instead. */
    private int scrapBytes() {
        return segmentBytes / 8;
    }

    private final class Segment {
        final String name;
        final boolean prewritten;
        long basePosition;
        long endPosition;
        int offset;
        int fileBytes;

        Segment(String name, boolean prewritten) {
            this.name = name;
            this.prewritten = prewritten;
            fileBytes = prewritten ? segmentBytes : 0;
        }

        boolean suits(Frame frame, LogPoint base) {
            int room = segmentBytes - offset;
            return basePosition == base.position()
                    && (prewritten || spares.isEmpty())
                    && (room >= frame.bytes().length || room > scrapBytes());
        }

        void append(byte[] bytes) {
            disk.write(name, offset, bytes);
            offset += bytes.length;
            bytesInUse -= cost();
            fileBytes = Math.max(fileBytes, offset);
            bytesInUse += cost();
        }

        /** Tiny files count for more than their size, which bounds their number. */
        int cost() {
            return Math.max(fileBytes, scrapBytes());
        }
    }
}
