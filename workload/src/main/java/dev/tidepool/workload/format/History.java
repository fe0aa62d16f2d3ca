package dev.tidepool.workload.format;

import dev.tidepool.csv.CsvInput;
import dev.tidepool.csv.CsvOutput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/** Reads and writes history files. */
public final class History {
    private static final List<String> COLUMNS = List.of(
            "op",
            "volume",
            "server",
            "epoch",
            "key",
            "expect",
            "value",
            "due_us",
            "start_us",
            "end_us",
            "outcome",
            "got_epoch",
            "got_primary",
            "got_secondary",
            "got_value",
            "attempts",
            "redirects",
            "hints");

    /** One copy of each name, however many rows repeat it. */
    private final Map<String, String> shared = new HashMap<>();

    private History() {}

    public static List<HistoryRow> read(Path file) {
        List<HistoryRow> rows = new ArrayList<>();
        read(file, (row, line) -> rows.add(row));
        return rows;
    }

    /** Hands over each row with its line number. */
    public static void read(Path file, ObjLongConsumer<HistoryRow> handler) {
        var reader = new History();
        CsvInput.read(file, COLUMNS, row -> handler.accept(reader.parse(row), row.line()));
    }

    private HistoryRow parse(CsvInput row) {
        row.requireAllFields();
        Outcome outcome = row.oneOf("outcome", Outcome.BY_WORD);
        long dueUs = row.integer("due_us");
        // An operation that was given up may never have been sent, and has no moment of answer.
        long startUs = outcome.isAnswer() ? row.integer("start_us") : row.integer("start_us", dueUs);
        long endUs = outcome.isAnswer() ? row.integer("end_us") : row.integer("end_us", startUs);
        return new HistoryRow(
                row.oneOf("op", Op.BY_WORD),
                share(row.nonEmpty("volume")),
                share(row.nonEmpty("server")),
                row.count("epoch", Operation.NO_EPOCH),
                share(row.text("key")),
                row.text("expect"),
                row.text("value"),
                dueUs,
                startUs,
                endUs,
                outcome,
                row.count("got_epoch", Operation.NO_EPOCH),
                share(row.text("got_primary")),
                share(row.text("got_secondary")),
                row.text("got_value"),
                row.count("attempts", 0),
                row.count("redirects", 0),
                row.count("hints", 0));
    }

    private String share(String text) {
        return shared.computeIfAbsent(text, first -> first);
    }

    public static void write(Path file, Iterable<HistoryRow> rows) {
        try (var out = new CsvOutput(file, COLUMNS)) {
            for (HistoryRow row : rows) {
                out.write(
                        row.op(),
                        row.volume(),
                        row.server(),
                        Operation.epochText(row.epoch()),
                        row.key(),
                        row.expect(),
                        row.value(),
                        row.dueUs(),
                        row.startUs(),
                        row.endUs(),
                        row.outcome(),
                        Operation.epochText(row.gotEpoch()),
                        row.gotPrimary(),
                        row.gotSecondary(),
                        row.gotValue(),
                        row.attempts(),
                        row.redirects(),
                        row.hints());
            }
        }
    }
}
