package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.admin.Copies;
import dev.tidepool.cli.admin.NewEra;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.CsvInput;
import dev.tidepool.csv.CsvOutput;
import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The CSV file in which an operator names the copies of the volumes that come back. Every row must match a volume. */
final class Plan {
    private static final List<String> READ = List.of("volume", "primary", "secondary");
    private static final List<String> WRITTEN = List.of(
            "volume",
            "primary",
            "secondary",
            "last_epoch",
            "last_primary",
            "last_secondary",
            "note",
            "verdict",
            "first_epoch",
            "unlisted");

    /** Before the name in the column {@code unlisted}, where it keeps a spreadsheet from reading that as a number. */
    private static final String UNLISTED = "name:";

    private static final BigDecimal MAX_EPOCH = BigDecimal.valueOf(NewEra.MAX_LAST_EPOCH);

    private final Path file;
    private final Map<String, Row> rows = new LinkedHashMap<>();
    private final Set<String> matched = new HashSet<>();

    private record Row(long line, Copies copies, boolean unlisted, boolean namesALastCopy) {}

    /** Takes the rows to write. */
    interface Rows {
        Rows NONE = (trace, verdict) -> {};

        void add(Trace trace, Verdict verdict);
    }

    /** Names are taken as they are, as each must match one that exists. */
    Plan(Path file) {
        this.file = file;
        CsvInput.read(file, READ, row -> {
            row.requireAllFields();
            boolean unlisted = row.verbatim("unlisted").equals(UNLISTED + row.verbatim("volume"));
            if (rows.put(row.verbatim("volume"), new Row(row.line(), copiesIn(row), unlisted, namesALastCopy(row)))
                    != null) {
                throw new BadInputException("the volume '" + row.verbatim("volume") + "' is listed twice");
            }
        });
        if (!rows.isEmpty() && rows.values().stream().noneMatch(row -> row.copies.areKnown())) {
            throw new BadInputException(file + ": no row names a primary. Ask the storage servers and fill in that"
                    + " column, since last_primary may be a dropped copy; or give --claims");
        }
    }

    /** Whether the row's primary had a copy in its last record, or the row gives none. */
    boolean namesALastCopy(String volume) {
        Row row = rows.get(volume);
        return row != null && row.namesALastCopy;
    }

    private static boolean namesALastCopy(CsvInput row) {
        String last = row.verbatim("last_primary");
        return last.isEmpty() || List.of(last, row.verbatim("last_secondary")).contains(row.verbatim("primary"));
    }

    private static Copies copiesIn(CsvInput row) {
        String primary = row.verbatim("primary");
        String secondary = row.verbatim("secondary");
        if (!secondary.isEmpty() && (primary.isEmpty() || primary.equals(secondary))) {
            throw new BadInputException("the secondary " + secondary + " needs another server as its primary");
        }
        return primary.isEmpty()
                ? Copies.unknown(lastEpochOf(row), "the plan names no primary")
                : Copies.named(primary, secondary, lastEpochOf(row), firstEpochOf(row));
    }

    /** It is written as #17, since a spreadsheet would round a number, and copies need every digit. */
    private static long firstEpochOf(CsvInput row) {
        String text = row.text("first_epoch");
        if (!text.matches("(#[1-4]?\\d{1,18})?")) {
            throw row.notA("first_epoch", "empty, or an epoch with # before it");
        }
        return text.isEmpty() ? 0 : Long.parseLong(text.substring(1));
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
     *  The file appears only once it is whole. The secondary's column is left
     * empty, as only a copy that is known to be level may be named in it.
     */
    static void write(Path file, Consumer<Rows> source) {
        try {
            PrivateFile.create(file, bytes -> {
                var out = new CsvOutput(file, new OutputStreamWriter(bytes, StandardCharsets.UTF_8), WRITTEN);
                source.accept((trace, verdict) -> out.write(
                        trace.name(),
                        verdict.copies().primary(),
                        "",
                        verdict.last().epoch(),
                        verdict.last().primary(),
                        Objects.requireNonNullElse(verdict.last().secondary(), ""),
                        verdict.reason(),
                        verdict.kind().label(),
                        verdict.copies().firstEpoch() == 0
                                ? ""
                                : "#" + verdict.copies().firstEpoch(),
                        trace.source() == Trace.Source.UNLISTED ? UNLISTED + trace.name() : ""));
                out.flush();
                return true;
            });
        } catch (IOException e) {
            throw CsvOutput.unwritable(file, e);
        }
    }

    /** Null if the plan leaves the volume out. Otherwise its row counts as matched. */
    @Nullable
    Copies match(String volume) {
        Row row = rows.get(volume);
        if (row == null) {
            return null;
        }
        matched.add(volume);
        return row.copies;
    }

    /** The rows that have matched nothing, and say that they are not meant to. */
    List<String> unlisted() {
        return rows.keySet().stream()
                .filter(volume -> Objects.requireNonNull(rows.get(volume)).unlisted && !matched.contains(volume))
                .toList();
    }

    /** Refuses the plan, at the line of its first row that matched nothing in {@code where}. */
    void requireAllMatched(String where) {
        int strays = rows.size() - matched.size();
        rows.forEach((volume, row) -> {
            if (!matched.contains(volume)) {
                throw new BadInputException(
                        file + ":" + row.line + ": " + where + " has no volume '" + volume + "'"
                                + (strays > 1 ? ", nor those of " + (strays - 1) + " more rows" : "")
                                + ". Nothing was changed. Correct or delete such rows; a spreadsheet may have rewritten their names");
            }
        });
    }
}
