package dev.tidepool.csv;

import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;

/** The one place where CSV is written: UTF-8, LF, quotes only where needed. */
public final class CsvOutput implements AutoCloseable {
    private static final CSVFormat FORMAT =
            CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();
    private static final CSVFormat QUOTED =
            FORMAT.builder().setQuoteMode(QuoteMode.ALL).get();

    private final Path file;
    private final Writer writer;
    // The format appends piece by piece, and a Writer takes a lock for each; a row is handed over whole instead.
    private final StringBuilder row = new StringBuilder();

    public CsvOutput(Path file, List<String> header) {
        this(file, open(file), header);
    }

    /** For a file that its caller puts in place. Errors name {@code file}. */
    public CsvOutput(Path file, Writer writer, List<String> header) {
        this.file = file;
        this.writer = writer;
        write(header.toArray());
    }

    private static Writer open(Path file) {
        try {
            return Files.newBufferedWriter(file);
        } catch (IOException e) {
            throw unwritable(file, e);
        }
    }

    public void write(Object... fields) {
        try {
            for (int i = 0; i < fields.length; i++) {
                (hasSpaceAround(fields[i]) ? QUOTED : FORMAT).print(fields[i], row, i == 0);
            }
            FORMAT.println(row);
            writer.append(row);
            row.setLength(0);
        } catch (IOException e) {
            throw unwritable(file, e);
        }
    }

    /** A reader strips any Unicode space around a bare field, and the library quotes only for ASCII's. */
    private static boolean hasSpaceAround(Object field) {
        return field instanceof String text && text.strip().length() < text.length();
    }

    public static String decimal(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }

    public static BadInputException unwritable(Path file, IOException cause) {
        return new BadInputException(file + ": cannot be written: " + cause, cause);
    }

    /** In place of {@link #close}, where the writer is the caller's. */
    public void flush() {
        try {
            writer.flush();
        } catch (IOException e) {
            throw unwritable(file, e);
        }
    }

    @Override
    public void close() {
        try {
            writer.close();
        } catch (IOException e) {
            throw unwritable(file, e);
        }
    }
}
