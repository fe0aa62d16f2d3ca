package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.admin.Reviver;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.CsvInput;
import dev.tidepool.csv.CsvOutput;
import dev.tidepool.csv.Volumes;
import dev.tidepool.recovery.Image;
import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The CSV file in which an operator names the copies of the volumes that come back. Every row must match a volume. */
final class Plan {
    private static final List<String> READ = List.of("volume", "primary", "secondary");
    private static final List<String> WRITTEN =
            List.of("volume", "primary", "secondary", "last_epoch", "last_secondary", "note");

    /** Leaves room for thousands of eras above it. */
    private static final BigDecimal MAX_EPOCH = BigDecimal.valueOf(1L << 62);

    private final Path file;
    private final Volumes rows = new Volumes(List.of());
    private final List<Long> lastEpochs = new ArrayList<>();
    private final BitSet matched = new BitSet();

    /** Names are taken as they are, as each must match one that exists. */
    Plan(Path file) {
        this.file = file;
        CsvInput.read(file, READ, row -> {
            row.requireAllFields();
            if (row.verbatim("primary").isEmpty()) {
                throw new BadInputException("primary is empty");
            }
            rows.add(row.verbatim("volume"), row.verbatim("primary"), row.verbatim("secondary"));
            lastEpochs.add(lastEpochOf(row));
        });
    }

    /** A spreadsheet rounds an epoch to 1.79935E+15, which counts as the least that it can stand for. */
    private static long lastEpochOf(CsvInput row) {
        String text = row.text("last_epoch");
        if (text.isEmpty()) {
            return 0;
        }
        if (text.matches("\\d{1,19}|\\d([.,]\\d{1,18})?[eE]\\+?\\d\\d?")) {
            var written = new BigDecimal(text.replace(',', '.'));
            if (written.compareTo(MAX_EPOCH) <= 0) {
                return (written.scale() < 0 ? written.subtract(written.ulp()) : written).longValue();
            }
        }
        throw row.notA("last_epoch", "empty, or an epoch of at most " + MAX_EPOCH);
    }

    /**
     * Writes a row for each image and note. The file appears only once it is whole. The secondary's column is left
     * empty, as only a copy that is known to be level may be named in it.
     */
    static void write(Path file, Consumer<BiConsumer<Image, String>> source) {
        try {
            PrivateFile.create(file, bytes -> {
                var out = new CsvOutput(file, new OutputStreamWriter(bytes, StandardCharsets.UTF_8), WRITTEN);
                source.accept((image, note) -> out.write(
                        image.name(),
                        image.record().primary(),
                        "",
                        image.record().epoch(),
                        Objects.requireNonNullElse(image.record().secondary(), ""),
                        note));
                out.flush();
                return true;
            });
        } catch (IOException e) {
            throw CsvOutput.unwritable(file, e);
        }
    }

    /** Null if the plan leaves the volume out. Otherwise its row counts as matched. */
    Reviver.@Nullable Copies match(String volume) {
        int row = rows.indexOf(volume);
        if (row == Volumes.NONE) {
            return null;
        }
        matched.set(row);
        return new Reviver.Copies(
                rows.primary(row),
                rows.secondary(row).isEmpty() ? null : rows.secondary(row),
                lastEpochs.get(row),
                false);
    }

    /** Refuses the plan, at the line of its first row that matched nothing in {@code where}. */
    void requireAllMatched(String where) {
        int strays = rows.size() - matched.cardinality();
        if (strays == 0) {
            return;
        }
        String first = rows.name(matched.nextClearBit(0));
        String problem = where + " has no volume '" + first + "'"
                + (strays > 1 ? ", nor those of " + (strays - 1) + " more rows" : "")
                + ". Nothing was changed. Correct or delete such rows; a spreadsheet may have rewritten their names";
        CsvInput.read(file, READ, row -> {
            if (row.verbatim("volume").equals(first)) {
                throw new BadInputException(problem);
            }
        });
        throw new BadInputException(file + ": " + problem);
    }
}
