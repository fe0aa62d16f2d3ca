package dev.tidepool.server.history;

import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;

/**
 * Asks a node for the last lines of a log, or for the slowest.
 *
 * @param volume empty for all
 * @param since a {@link #time}
 * @param until the same, or empty
 */
public record LogQuery(Log log, String volume, String since, String until, int limit) implements Writable {
    public static final Method<LogQuery, Lines> METHOD =
            new Method<>(MethodCode.HISTORY_READ, LogQuery::read, in -> new Lines(in.list(WireReader::text)));

    private static final DateTimeFormatter TIME =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

    /** The order is sent. */
    public enum Log {
        CHANGES(8 << 20, 600),
        ACTIONS(1 << 20, 120),
        SLOW(1 << 20, 120);

        /** Of one file. The one before it is kept too. */
        final int maxBytes;

        /** So many of its longest lines fit one message. */
        public final int maxLines;

        Log(int maxBytes, int maxLines) {
            this.maxBytes = maxBytes;
            this.maxLines = maxLines;
        }
    }

    /** In no order. */
    public record Lines(List<String> all) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.list(all, WireWriter::text);
        }
    }

    /** In UTC and of one width, so that times sort as text. */
    public static String time(Instant instant) {
        return TIME.format(instant);
    }

    private static LogQuery read(WireReader in) {
        Log log = in.oneOf(List.of(Log.values()));
        return new LogQuery(log, in.text(), in.text(), in.text(), in.upTo(log.maxLines));
    }

    @Override
    public void write(WireWriter out) {
        out.varint(List.of(Log.values()).indexOf(log))
                .text(volume)
                .text(since)
                .text(until)
                .varint(limit);
    }

    /** Whatever {@link #until} is. Every line starts with its time and its volume. */
    boolean matches(String line) {
        int from = line.indexOf('\t') + 1;
        return (volume.isEmpty() || (line.startsWith(volume, from) && line.startsWith("\t", from + volume.length())))
                && line.compareTo(since) >= 0;
    }

    boolean endsBefore(String line) {
        return !until.isEmpty() && line.compareTo(until) >= 0;
    }
}
