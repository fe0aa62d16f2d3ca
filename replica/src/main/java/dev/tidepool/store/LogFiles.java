package dev.tidepool.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The files that a start finds. A part of one that the disk cannot read is taken for damaged bytes. */
final class LogFiles {
    final List<String> names;
    final List<String> segments;

    private final Disk disk;
    private final Map<String, byte[]> headers = new HashMap<>();
    private final Map<String, UnreadableException> unreadable = new HashMap<>();

    LogFiles(Disk disk) {
        this.disk = disk;
        names = disk.list();
        segments = names.stream().filter(Segments::isSegment).toList();
    }

    byte[] read(String name, int mostBytes) {
        try {
            return disk.read(name, mostBytes);
        } catch (UnreadableException failure) {
            unreadable.put(name, failure);
            return failure.salvaged();
        }
    }

    byte[] header(String segment) {
        return headers.computeIfAbsent(segment, name -> read(name, SegmentHeader.BYTES));
    }

    /** Of all that has been read of it so far. */
    boolean isReadable(String name) {
        return !unreadable.containsKey(name);
    }

    /** The segments of which not even the header can be read, so that nothing says what they hold. */
    List<String> headless() {
        return segments.stream().filter(this::lacksItsStart).toList();
    }

    /** A disk that gives nothing has failed, and says nothing of its data. */
    void requireAnyReadable() {
        if (!segments.isEmpty() && headless().equals(segments)) {
            throw Objects.requireNonNull(unreadable.get(segments.get(0)));
        }
    }

    /** The identity file's name, if it is there. */
    List<String> identityFile() {
        return names.contains(Identity.FILE) ? List.of(Identity.FILE) : List.of();
    }

    /** Null if the file is missing or damaged. */
    @Nullable
    Identity identity() {
        return identityFile().isEmpty() ? null : Identity.decode(read(Identity.FILE, Identity.MOST_BYTES));
    }

    /** Null unless the segments' headers name just one log. */
    @Nullable
    Long logIdInHeaders() {
        List<Long> ids = segments.stream()
                .map(name -> SegmentHeader.logIdIn(header(name)))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return ids.size() == 1 ? ids.get(0) : null;
    }

    List<String> oldestFirst() {
        var sorted = new ArrayList<>(segments);
        sorted.sort(Comparator.comparingLong(this::firstPosition));
        return sorted;
    }

    private long firstPosition(String segment) {
        Long logId = SegmentHeader.logIdIn(header(segment));
        SegmentHeader header = logId == null ? null : SegmentHeader.decode(header(segment), logId);
        return header == null ? Long.MAX_VALUE : header.first().position();
    }

    private boolean lacksItsStart(String name) {
        UnreadableException failure = unreadable.get(name);
        return failure != null && failure.firstOffset() < SegmentHeader.BYTES;
    }
}
