package dev.tidepool.cli.command.inspect;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Lines and tables for a terminal. */
final class Text {
    private final StringBuilder text = new StringBuilder();

    Text line(String line) {
        text.append(line).append('\n');
        return this;
    }

    Text indented(String line) {
        return line("  " + line);
    }

    /** A number that lines up with those above and below it. */
    Text figure(long number, String meaning) {
        return line(String.format(Locale.ROOT, "%,12d  %s", number, meaning));
    }

    Text slack(List<Long> canLose) {
        for (int more = canLose.size() - 1; more >= 0; more--) {
            figure(canLose.get(more), "can lose " + more + (more == 1 ? " more member" : " more members"));
        }
        return this;
    }

    /** Each column is as wide as its longest entry. */
    Text table(List<List<String>> rows) {
        var widths = new int[rows.get(0).size()];
        rows.forEach(row -> Arrays.setAll(
                widths, column -> Math.max(widths[column], row.get(column).length())));
        for (List<String> row : rows) {
            var line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                line.append(row.get(column))
                        .append(" ".repeat(widths[column] - row.get(column).length() + 2));
            }
            line(line.toString().stripTrailing());
        }
        return this;
    }

    Text cannotSee(List<String> sentences) {
        if (!sentences.isEmpty()) {
            line("\nWhat cannot be seen from here:");
            sentences.forEach(this::indented);
        }
        return this;
    }

    static String word(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    @Override
    public String toString() {
        return text.toString();
    }
}
