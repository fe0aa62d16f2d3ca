package dev.tidepool.csv;

import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/** The one place where CSV is written: UTF-8, LF, quotes only where needed. */
public final class CsvOutput implements AutoCloseable {
    private static final CSVFormat FORMAT =
            CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();

    private final Path file;
    private final Writer writer;
    // The printer appends piece by piece, and a Writer takes a lock for each; a row is handed over whole instead.
    private final StringBuilder row = new StringBuilder();
    private final CSVPrinter printer;

    public CsvOutput(Path file, List<String> header) {
        this.file = file;
        try {
            writer = Files.newBufferedWriter(file);
            printer = new CSVPrinter(row, FORMAT);
        } catch (IOException e) {
            throw unwritable(file, e);
        }
        write(header.toArray());
    }

    public void write(Object... fields) {
        try {
            for (Object field : fields) {
                printer.print(field);
            }
            printer.println();
            writer.append(row);
            row.setLength(0);
        } catch (IOException e) {
            throw unwritable(file, e);
        }
    }

    public static String decimal(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }

    public static BadInputException unwritable(Path file, IOException cause) {
        return new BadInputException(file + ": cannot be written: " + cause, cause);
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
