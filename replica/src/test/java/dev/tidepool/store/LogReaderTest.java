package dev.tidepool.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.testing.SimDisk;
import dev.tidepool.testing.SimScheduler;
import dev.tidepool.wire.WireWriter;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LogReaderTest {
    private static final long LOG_ID = 77;
    private static final LogPoint START = new LogPoint(0, LOG_ID);

    /** A power cut took the first frame but spared the next. The following start wrote another of the same length. */
    private final Frame orphan = put(put(START, 1).end(), 2);

    private final Frame replacement = put(START, 3);

    @Test
    void frameLeftOverInTheSameFileDoesNotPassAsNew() {
        assertThat(read(segment(replacement, orphan)).end()).isEqualTo(replacement.end());
    }

    @Test
    void frameLeftOverInAnotherFileDoesNotPassAsNew() {
        assertThat(read(segment(replacement), segment(orphan)).end()).isEqualTo(replacement.end());
    }

    @Test
    void secondCopyOfAFrameMendsTheChain() {
        Frame second = put(replacement.end(), 4);
        Frame third = put(second.end(), 5);
        LogReader log = read(segment(third), segment(replacement), segment(replacement, second));
        assertThat(log.end()).isEqualTo(third.end());
        assertThat(log.tables().rows(1).size()).isEqualTo(3);
    }

    @Test
    void changeToAnUnknownTableIsRefusedNotSkipped() {
        Frame frame =
                Frame.of(LOG_ID, START, 1, 0, new WireWriter().int8(99).int64(1).varint(0));
        assertThatThrownBy(() -> read(segment(frame)))
                .isInstanceOf(DiskException.class)
                .hasMessageContaining("newer");
    }

    private static Frame put(LogPoint start, long key) {
        var changes = new WireWriter();
        Tables.encode(changes, 1, key, new byte[20]);
        return Frame.of(LOG_ID, start, key, 0, changes);
    }

    private static byte[] segment(Frame... frames) {
        var file = new WireWriter();
        file.raw(new SegmentHeader(frames[0].start(), START, 0).encode(LOG_ID), 0, SegmentHeader.BYTES);
        for (Frame frame : frames) {
            file.raw(frame.bytes(), 0, frame.bytes().length);
        }
        return file.toArray();
    }

    private static LogReader read(byte[]... segments) {
        var random = new SplittableRandom(1);
        Disk disk = new SimDisk(random).attach(new SimScheduler());
        for (int number = 0; number < segments.length; number++) {
            disk.write("segment-" + number, 0, segments[number]);
        }
        disk.syncNow();
        var log = new LogReader(LOG_ID, new Tables(random), List.of());
        log.read(new LogFiles(disk));
        return log;
    }
}
